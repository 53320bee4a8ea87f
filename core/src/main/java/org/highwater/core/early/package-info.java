/** What switches, coordinators and admission agree on about early notices. */
package org.highwater.core.early;
