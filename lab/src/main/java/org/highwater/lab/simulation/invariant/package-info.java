/** Judges a finished simulation, with the lab's checker and with what only a simulation sees. */
package org.highwater.lab.simulation.invariant;
