/** Founds a new cluster from what is left of an old one, while the coordinator is stopped. */
package org.highwater.coordinator.founding;
