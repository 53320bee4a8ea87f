/** Commands that run a coordinator or a switch. */
package org.highwater.cli.node;
