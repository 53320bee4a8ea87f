/** Judges what a pipe's writer may have lost or held back, from the pipe alone. */
package org.highwater.traffic.pipe;
