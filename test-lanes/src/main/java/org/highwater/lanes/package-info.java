/**
 * The test runner behind {@code .ci/run}. It runs every test once, in jobs that are pinned to cores
 * and have a network namespace each. See journal/test-lanes.md.
 */
package org.highwater.lanes;
