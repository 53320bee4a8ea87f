/** Virtual time, machines and sockets. */
package org.highwater.lab.simulation.world;
