/** How a command fails: one line, and an exit code. */
package org.highwater.cli.exit;
