/**
 * Decides whether a query fits the budgets, by running the error bounds backwards against recent
 * traffic. Start at {@code AdmissionPolicy}.
 */
package org.highwater.admission.decision;
