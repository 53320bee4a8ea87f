/** Turns what switches declared, and the counts that a merge found, into answers with bounds. */
package org.highwater.aggregation.answer;
