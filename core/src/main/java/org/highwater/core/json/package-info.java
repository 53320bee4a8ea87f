/** Queries and answers as the API writes them. */
package org.highwater.core.json;
