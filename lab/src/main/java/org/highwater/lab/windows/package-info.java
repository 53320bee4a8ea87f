/** How many sums a longer window lets admission take, and whether they are then ok. */
package org.highwater.lab.windows;
