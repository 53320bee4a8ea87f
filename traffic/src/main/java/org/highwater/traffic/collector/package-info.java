/** Collects one router's exports into epochs, and judges whether each epoch is complete. */
package org.highwater.traffic.collector;
