/** The steps and points of a kept query's series, and what they take of a disk. */
package org.highwater.core.history;
