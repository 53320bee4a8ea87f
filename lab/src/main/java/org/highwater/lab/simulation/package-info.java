/**
 * The real switches and report paths on one thread in virtual time, under faults that a seed
 * chooses.
 */
package org.highwater.lab.simulation;
