/** Growing arrays of words, in pages of the pool that holds reports. */
package org.highwater.aggregation.pages;
