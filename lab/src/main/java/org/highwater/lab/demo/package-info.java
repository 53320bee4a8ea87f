/** The demo: a small cluster with traffic and queries, from one command. */
package org.highwater.lab.demo;
