/** The error bounds, which switches, mergers and admission share. docs/accuracy.md proves them. */
package org.highwater.core.bound;
