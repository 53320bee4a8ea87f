/** Measures how often a new query's envelope is below its true traffic. */
package org.highwater.lab.coverage;
