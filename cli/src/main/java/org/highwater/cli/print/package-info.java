/** Output for people and for scripts. */
package org.highwater.cli.print;
