package org.highwater.core.answer;

import java.util.List;

/**
 * News that a key has passed (1 + epsilon) times its threshold in an epoch that has no answer yet.
 *
 * @param version of the query
 * @param key as an answer lists it
 * @param lower at most the key's true value in that epoch, over all switches
 * @param threshold the key's own
 * @param rank 1 for this coordinator's first notice of that query and epoch
 */
public record EarlyNotice(
    long query,
    int version,
    long epoch,
    List<Object> key,
    long lower,
    double threshold,
    int rank) {}
