package org.highwater.traffic.export;

/** Where a router saw a record's packets. Traffic counts only where it enters the network. */
public enum Place {
  /** They entered by an edge interface. */
  EDGE,

  /** They came from the core, or the router itself sent them. */
  TRANSIT,

  /** Their input interface is 0, which stands both for an unknown one and for the router itself. */
  UNKNOWN_INTERFACE,

  /** Elements 23 and 24 count them, so they are either a flow's replies or that flow as it left. */
  POSSIBLE_REPLIES,

  /** Only a flow's totals count them, so earlier records may have had some of them. */
  ONLY_IN_TOTALS,

  /** They were leaving, and had entered by an edge interface, which should have exported them. */
  LEAVING
}
