/** Exact answers, from code that shares no filtering or counting with the product. */
package org.highwater.lab.oracle;
