/** Generates a backbone's traffic from a seed. */
package org.highwater.lab.traffic;
