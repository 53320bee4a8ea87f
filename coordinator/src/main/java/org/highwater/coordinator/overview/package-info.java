/** The standing queries behind the console's first page, and the choice of their thresholds. */
package org.highwater.coordinator.overview;
