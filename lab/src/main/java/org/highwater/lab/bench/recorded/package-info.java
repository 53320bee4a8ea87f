/**
 * Benchmarks whose reports are recorded: it makes a recording, plays it to real coordinators, and
 * checks their answers. See journal/recorded-loads.md.
 */
package org.highwater.lab.bench.recorded;
