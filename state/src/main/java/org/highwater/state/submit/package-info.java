/** Puts commands and answers in the log, and retries until the outcome is known. */
package org.highwater.state.submit;
