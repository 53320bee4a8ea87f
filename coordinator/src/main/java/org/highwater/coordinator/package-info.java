/** Puts a coordinator together from the packages below. */
package org.highwater.coordinator;
