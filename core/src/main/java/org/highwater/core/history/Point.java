package org.highwater.core.history;

import java.util.List;
import org.highwater.core.answer.Answer.ListedKey;

/**
 * A query's sums over the epochs of one step. With probability {@code 1 - delta}, each listed key's
 * true sum lies in its interval, and no other key's is above {@code unlistedUpper}.
 *
 * @param epochs how many of the query's epochs it covers
 * @param gaps how many (switch, epoch) pairs their last revisions name as missing
 * @param keys by falling estimate
 */
public record Point(
    long startMs,
    int epochs,
    long gaps,
    double delta,
    double unlistedUpper,
    List<ListedKey> keys) {}
