/** JMH benchmarks of counting and merging. */
package org.highwater.lab.micro;
