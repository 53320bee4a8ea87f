/** Keeps a process either working or ended, whatever its threads throw. */
package org.highwater.wire.process;
