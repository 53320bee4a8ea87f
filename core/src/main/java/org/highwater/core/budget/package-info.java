/**
 * The budgets that a query is charged to, and the decisions that admission saves through the log.
 */
package org.highwater.core.budget;
