/** Runs a scenario on a real cluster, and scores it against the oracle. */
package org.highwater.lab.bench;
