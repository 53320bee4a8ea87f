package org.highwater.traffic.decode;

import java.util.Locale;

/** Everything that a source skips, loses or drops. A switch reports these among its events. */
public enum Counter {
  /** ARP and the like. */
  FRAMES_NOT_IP,
  /** Frames and samples of no known type, which may hold IP. */
  FRAMES_UNKNOWN_TYPE,
  /** Cut short or broken before the addresses. */
  FRAMES_DAMAGED,
  /** Can be read as two different packets. */
  FRAMES_AMBIGUOUS,
  /** Frames and samples that end before their ports, flags or protocol. */
  FRAMES_FIELDS_CUT,
  /** Of a link type that is not read. */
  FRAMES_UNKNOWN_LINK,
  /** Simple packet blocks, or flows without a usable end time. */
  FRAMES_WITHOUT_TIME,
  /** A look at a local probe's card found tags, labels, trailers or fragments that it miscounts. */
  FRAMES_MISCOUNTED,
  /** An epoch of a softflowd or pmacct whose card the switch could not watch for such frames. */
  FRAMES_UNWATCHED,
  /** The most packets that a capture had no room for. */
  CAPTURE_DROPS,
  /** The most packets that a capture's card or its driver dropped. */
  CARD_DROPS,
  /** A look at a captured card that was down or away. */
  CARD_DOWN,
  /** Packets were merged in a way that cannot be undone. */
  CARD_MERGES,
  /** One captured card has been put beneath another. */
  CARDS_STACKED,
  /**
   * A local probe was held up so that its buffer may have overflowed, or a capture fell 28 s
   * behind.
   */
  CAPTURE_BACKLOGS,
  /** A pcapng section after the first, in a live pipe. */
  CAPTURE_RESTARTS,
  /** Nothing showed within 28 s that a pipe's writer had passed an epoch's close. */
  PIPE_SILENCES,
  /** Data came before its template. */
  SETS_WITHOUT_TEMPLATE,
  /** The template lacks a needed element. */
  SETS_UNUSABLE,
  /** Transit or outbound traffic, left out on purpose. */
  RECORDS_NOT_EDGE,
  /**
   * Edge interfaces are set, and the record names none, or gives 0 (in sFlow, 0x3FFFFFFF, or an
   * input that is no index).
   */
  RECORDS_UNKNOWN_INTERFACE,
  /**
   * A record from egress that cannot be matched with its input port, a biflow's other direction at
   * an edge, a sample from an edge port that may have been taken on ingress or on egress, or a flow
   * or sample from egress whose edge port gives none from ingress.
   */
  RECORDS_UNKNOWN_DIRECTION,
  /** A forwarded flow states no direction, so it may have been metered twice. */
  RECORDS_WITHOUT_DIRECTION,
  /** Elements 23 and 24 are filled in, and are not known to count what was forwarded. */
  RECORDS_POSSIBLE_REPLIES,
  /** Another of a record's counters shows traffic that its deltas of packets and bytes lack. */
  RECORDS_UNCOUNTED,
  /** No sampling rate of the form 1 in n is known. */
  RECORDS_UNKNOWN_RATE,
  /** Names no sampler, and may be of another monitor than the one that has the stated rate. */
  RECORDS_WITHOUT_SAMPLER,
  /** Sampled, although sampling_rate is 1. */
  RECORDS_UNEXPECTEDLY_SAMPLED,
  /** Sampled more coarsely than the switch's certificate allows. */
  RECORDS_SAMPLING_NOT_ALLOWED,
  /**
   * An exported flow of several packets has no duration, and no start before its end, or repeats a
   * start from before a record that may have been missed, so its rate is unknown.
   */
  RECORDS_WITHOUT_START,
  /** An exported flow spans a close, and its times advance in whole seconds. */
  RECORDS_COARSE_TIME,
  /** Its epoch was already finalized. */
  RECORDS_LATE,
  /** Stamped over a second ahead of the switch's clock. */
  RECORDS_EARLY,
  /**
   * Packets longer than max_packet_bytes (in unsampled exports, than 9,216 bytes too), or counts
   * that would overflow.
   */
  RECORDS_OVERSIZED,
  /** Every count of packets in a sampled stream is a multiple of its rate. */
  RECORDS_SCALED_ALREADY,
  /** A flow's count is its field's maximum, or is one that no IP packets can have. */
  RECORDS_OVERFLOWED,
  /** No room in the buffer. */
  RECORDS_QUEUE_FULL,
  /** From an address that is not in exporters. */
  DATAGRAMS_NOT_ALLOWED,
  /** Not of the expected format. */
  DATAGRAMS_DAMAGED,
  /** From a 65th stream. */
  DATAGRAMS_TOO_MANY_EXPORTERS,
  /** A datagram was lost, repeated or overtaken, or the exporter restarted. */
  SEQUENCE_GAPS,
  /** The most packet samples that these causes can have cost. */
  SAMPLES_LOST,

  /** Samples of a batch that spans a close, which are in the bounds of both epochs. */
  SAMPLES_IN_BATCHES,

  /**
   * Records of a sampler that takes every nth packet, whose error has no bound unless that is
   * stated.
   */
  RECORDS_SAMPLED_PERIODICALLY,
  /**
   * An sFlow agent says that it dropped samples or skips their numbers, or only its sample_pool
   * shows it.
   */
  EXPORTER_DROPS,
  /** One sFlow sub-agent has over 4,096 samplers, so what some of them lose cannot be seen. */
  SAMPLERS_TOO_MANY,
  /** An edge port's sFlow samples do not agree with its counters. */
  PORTS_UNBALANCED,
  /** An epoch after which some exporter was not heard. */
  EXPORTER_SILENCES,
  /**
   * An epoch in which a listener could not write its .streams file, and streams did not give their
   * number.
   */
  STREAMS_NOT_SAVED,
  /**
   * An exporter was held up, as overdue records, a backlog of samples, a sampler's unusual silence
   * or its uptime show.
   */
  EXPORTER_STALLS,
  /** A header's time is over a second after its datagram's arrival, or over about 3 s before it. */
  EXPORTER_CLOCK_WRONG,
  /** Options, or a NetFlow v5 header, state another sampling rate. */
  EXPORTER_RATE_CHANGES,
  /** The router contradicted sampling_rate after epochs had been reported on its word. */
  SAMPLING_RATE_REFUTED,
  /** An epoch whose sampling rate was not stated again in time. */
  EXPORTER_RATE_UNCONFIRMED,
  /** The switch's own clock was stepped by over 250 ms. */
  LISTENER_CLOCK_STEPS,
  /** A stream carried traffic for the first time. */
  EXPORTER_ARRIVALS,
  /** An epoch in which some exporter of flows had no stated active timeout. */
  EXPORTER_TIMEOUT_UNKNOWN,
  /** An epoch of an exporter that may hold flows for both timeouts in turn, which is too long. */
  EXPORTER_TIMEOUTS_ADD_UP,
  /** An epoch in which more streams carried traffic than the setting streams says. */
  EXPORTER_STREAMS_EXCEEDED,
  /** Traffic entered by an unlisted interface, which may be a listed one by another number. */
  EDGE_INTERFACES_UNMATCHED,
  /** An IPFIX or NetFlow exporter's totals of ignored or unsent traffic have risen. */
  EXPORTER_DECLARED_LOSSES,
  /** An epoch after which an exporter that states its losses did not do so in time. */
  EXPORTER_LOSSES_UNCONFIRMED,
  EXPORTER_WITHOUT_IPV6,
  /** A listener for samples stood still for 250 ms over an epoch's close. */
  LISTENER_STALLS;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
