/** The plan: the standing queries, their measurements and a switch's budgets. */
package org.highwater.core.plan;
