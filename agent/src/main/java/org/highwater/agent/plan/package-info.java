/** Compiles the plan into the program that a switch runs for one epoch. */
package org.highwater.agent.plan;
