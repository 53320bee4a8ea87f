/** The endpoints of a query's life: submitting, pricing, editing, listing and cancelling it. */
package org.highwater.coordinator.api.query;
