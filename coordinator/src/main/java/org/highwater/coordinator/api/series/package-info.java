/** The endpoints for kept queries' series and percentiles, and for their backups. */
package org.highwater.coordinator.api.series;
