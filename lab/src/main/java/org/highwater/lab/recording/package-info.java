/**
 * A fleet's reports on disk, and the process that plays them to real coordinators. {@code
 * lab.bench.recorded} makes and checks them.
 */
package org.highwater.lab.recording;
