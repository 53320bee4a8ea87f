/**
 * What every stage of admission shares: its settings and the limits of the budgets. The stages are
 * {@code stats}, {@code traffic}, {@code cost} and {@code decision}.
 */
package org.highwater.admission;
