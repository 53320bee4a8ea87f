/** The main class of a switch's process. */
package org.highwater.agent.process;
