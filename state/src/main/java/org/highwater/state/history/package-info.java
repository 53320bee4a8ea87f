/**
 * The series of kept queries. The replicated state says which steps exist. The steps themselves
 * come through the log once, and then live in each coordinator's files, outside its snapshots.
 */
package org.highwater.state.history;
