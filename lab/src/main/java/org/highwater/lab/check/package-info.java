/** Checks the clients' record of a run against each promise. */
package org.highwater.lab.check;
