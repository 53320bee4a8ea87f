/** The queries that the lab asks. */
package org.highwater.lab.mix;
