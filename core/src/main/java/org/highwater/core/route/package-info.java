/**
 * What a BGP route may match for a query's key: never more than the query counted. Coordinators use
 * it to refuse an alert rule, and {@code highwater mitigate} to build the routes.
 */
package org.highwater.core.route;
