/** The simulated nodes, with a model in place of the log. */
package org.highwater.lab.simulation.cluster;
