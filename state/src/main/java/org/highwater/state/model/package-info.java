/** The values that the saved state holds. */
package org.highwater.state.model;
