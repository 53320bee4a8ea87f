/** Reads the files that commands are given. */
package org.highwater.cli.input;
