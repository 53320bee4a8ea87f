/** What an operator can ask. */
package org.highwater.core.query;
