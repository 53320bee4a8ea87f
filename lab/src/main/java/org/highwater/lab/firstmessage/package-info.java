/**
 * A design that was simulated and not built: answers from each aggregator's first message, with no
 * exact round. journal/answers-from-first-messages.md has its proof and its figures.
 */
package org.highwater.lab.firstmessage;
