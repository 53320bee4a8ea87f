/** Watches exporters, and works out the configuration of a switch for each. */
package org.highwater.traffic.survey;
