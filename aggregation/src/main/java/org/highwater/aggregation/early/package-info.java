/** A coordinator's part of early notices: it adds up early reports and re-tunes the switches. */
package org.highwater.aggregation.early;
