/** The process that runs a lab's switches, and its sources of traffic. */
package org.highwater.lab.switches;
