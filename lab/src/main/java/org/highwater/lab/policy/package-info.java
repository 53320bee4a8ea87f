/** Runs the same traffic through our way of counting and its rivals, to compare their costs. */
package org.highwater.lab.policy;
