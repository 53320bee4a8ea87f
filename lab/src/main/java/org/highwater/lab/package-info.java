/** Starts, breaks and measures clusters. Nothing here is in the operators' archive. */
package org.highwater.lab;
