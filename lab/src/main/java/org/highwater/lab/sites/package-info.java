/** Sites on one machine: who is where, and the delay line that carries packets between them. */
package org.highwater.lab.sites;
