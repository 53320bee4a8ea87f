/** Estimates of recent traffic, from the totals and samples that switches send. */
package org.highwater.admission.traffic;
