/** Compares Highwater with packet sampling, on the same traffic. */
package org.highwater.lab.compare;
