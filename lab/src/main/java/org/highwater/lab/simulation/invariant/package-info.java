/** What must hold in every simulation, one class for each. */
package org.highwater.lab.simulation.invariant;
