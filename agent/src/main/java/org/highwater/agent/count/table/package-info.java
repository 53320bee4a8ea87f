/**
 * The hash tables of sums, in which any thread may look keys up while one thread counts. Start at
 * {@code SumTables}.
 */
package org.highwater.agent.count.table;
