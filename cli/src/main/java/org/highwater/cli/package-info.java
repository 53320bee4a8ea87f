/**
 * The {@code highwater} command. Each package below is a group of its subcommands, or what they
 * share.
 */
package org.highwater.cli;
