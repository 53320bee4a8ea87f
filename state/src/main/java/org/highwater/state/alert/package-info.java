/** Alerts' destinations, and the alerts that wait in the saved state until those accept them. */
package org.highwater.state.alert;
