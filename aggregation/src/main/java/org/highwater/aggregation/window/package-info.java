/**
 * Sliding windows. Each epoch is merged into a <em>pane</em> (Li, Maier, Tufte, Papadimos and
 * Tucker, 2005), which the log saves with that epoch's answer. Every aggregator keeps running
 * totals over the panes of each window. docs/windows.md has the rules and the proof.
 */
package org.highwater.aggregation.window;
