/** Traffic records, in batches and samples. */
package org.highwater.core.flow;
