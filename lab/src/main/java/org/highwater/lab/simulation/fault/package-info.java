/** The faults that a simulation injects. */
package org.highwater.lab.simulation.fault;
