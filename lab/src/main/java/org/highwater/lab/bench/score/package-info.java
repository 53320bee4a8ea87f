/** Turns what a benchmark saw into figures. */
package org.highwater.lab.bench.score;
