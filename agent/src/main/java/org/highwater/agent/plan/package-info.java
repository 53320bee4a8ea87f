/** Compiles the plan into the tables that a switch measures by for one epoch. */
package org.highwater.agent.plan;
