/** The record of what clients sent and got back during a run. */
package org.highwater.lab.history;
