/** What an attacker can send to a cluster's ports, with no token or with one switch's key. */
package org.highwater.lab.attack;
