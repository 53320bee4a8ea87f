/**
 * The Java client of the HTTP API, which fails over between coordinators. Start at {@code
 * HighwaterClient}.
 */
package org.highwater.client;
