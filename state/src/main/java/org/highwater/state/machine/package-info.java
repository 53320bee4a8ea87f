/**
 * The saved state: what every coordinator gets by applying the log's commands in order.
 *
 * <p>{@link org.highwater.state.machine.ClusterState} is the state machine. It is divided into
 * parts, each of which owns some of the state and the rules for it. Nothing in a part may read a
 * clock, a random number or the configuration. To add a kind of state, write a class for it, give
 * it a field in the {@code Snapshot} and {@code Backup} messages and in {@code StateParts}, and add
 * its commands to {@code Command} and to {@code RequestApplier}, which authorises and audits them.
 *
 * <p>{@link org.highwater.state.submit.CommandSubmitter} and {@link
 * org.highwater.state.submit.AnswerProposer} are the way in: they put commands in the log.
 */
package org.highwater.state.machine;
