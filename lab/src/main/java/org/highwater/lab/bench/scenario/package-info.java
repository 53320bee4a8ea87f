/** What each benchmark does, and what it must show. */
package org.highwater.lab.bench.scenario;
