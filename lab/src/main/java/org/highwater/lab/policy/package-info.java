/**
 * Runs the same traffic through our way of counting and through baselines, to compare their costs.
 */
package org.highwater.lab.policy;
