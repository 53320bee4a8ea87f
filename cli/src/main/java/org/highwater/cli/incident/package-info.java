/** The {@code incident} command, and the report of an attack. */
package org.highwater.cli.incident;
