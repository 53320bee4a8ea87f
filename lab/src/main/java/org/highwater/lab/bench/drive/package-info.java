/** Submits and follows a benchmark's queries, and reads the cluster's gauges. */
package org.highwater.lab.bench.drive;
