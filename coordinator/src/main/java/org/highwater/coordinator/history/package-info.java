/** Rolls kept queries' panes up into steps, and keeps this coordinator's files of steps whole. */
package org.highwater.coordinator.history;
