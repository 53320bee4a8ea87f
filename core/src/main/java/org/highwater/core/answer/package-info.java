/** An answer, and the sets of switches that it names. */
package org.highwater.core.answer;
