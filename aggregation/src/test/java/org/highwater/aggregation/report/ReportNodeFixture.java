package org.highwater.aggregation.report;

import static org.highwater.aggregation.report.FuzzTargets.require;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportDisk;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/** Real report nodes on one thread, with the honest and the hostile switch at the first. */
final class ReportNodeFixture implements AnswerLog {
  static final Catalog CATALOG =
      new Catalog(
          FuzzTargets.PLAN, DeviceSet.parse("0-1"), List.of(member("a"), member("b")), Set.of());

  private static final int STEP_MS = 50;
  private static final long CLOSE_MS = Epochs.closeMs(FuzzTargets.EPOCH);

  final List<Answer> answers = new ArrayList<>();
  final Map<String, ReportNode> nodes = new HashMap<>();
  final Map<String, ChunkPool> pools = new HashMap<>();
  final List<byte[]> toHonest = new ArrayList<>();
  final List<byte[]> toHostile = new ArrayList<>();
  final Link honest;
  final Link hostile;
  UnaryOperator<byte[]> betweenNodes = message -> message;
  Catalog catalog;

  /** What the second node's log has in its place, if that differs. */
  @Nullable Catalog catalogOfSecond;

  /** While it is true, the workers of all nodes do nothing. */
  boolean workersStalled;

  /** The node of this name is not ticked, so it sends no heartbeat. */
  String paused = "";

  /** No message passes between the two nodes of these names. */
  Set<String> cutBetween = Set.of();

  /** While it is true, the log commits no answer. */
  boolean dropsProposals;

  /** While it is true, the log commits answers only at {@link #commitHeld}. */
  boolean holdsCommits;

  private CompletableFuture<Void> heldCommit = new CompletableFuture<>();

  /** Told whenever a connection is to expect a burst. */
  Runnable onBurstExpected = () -> {};

  /** How many answers have been proposed, dropped or not. */
  int proposedAnswers;

  long finalizedBelowEpoch;
  int wireVersion;
  boolean caughtUp = true;
  String id = "";
  int installedSwitches;
  private final Receipts receipts;
  boolean secondIsOutOfTouch;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> work = new ArrayDeque<>();
  private final List<Link> peerLinks = new ArrayList<>();
  private final Map<String, List<Link>> linksOf = new HashMap<>();
  private long nowMs = CLOSE_MS - 6_500;

  /** One end of a connection, which treats a bad frame as a socket does. */
  final class Link implements Connection {
    private final Listener listener;
    private Consumer<byte[]> otherEnd;
    boolean closed;
    int speaks = WireVersion.newest();

    Link(Listener listener, Identity.Role role, String name, Consumer<byte[]> otherEnd) {
      this(listener, new Identity(role, name, BigInteger.ONE), otherEnd);
    }

    private Link(Listener listener, Identity identity, Consumer<byte[]> otherEnd) {
      this.listener = listener;
      this.otherEnd = otherEnd;
      tasks.add(() -> listener.opened(this, identity));
    }

    void receive(byte[] message) {
      tasks.add(
          () -> {
            try {
              if (!closed) {
                listener.received(this, message);
              }
            } catch (BadFrameException e) {
              close();
            }
          });
    }

    @Override
    public void send(byte[] message) {
      if (!closed) {
        otherEnd.accept(message);
      }
    }

    @Override
    public int wireVersion() {
      return speaks;
    }

    @Override
    public void expectBurst(long bytesPerSecond) {
      onBurstExpected.run();
    }

    @Override
    public void close() {
      closed = true;
      tasks.add(() -> listener.closed(this));
    }
  }

  ReportNodeFixture() {
    this(List.of("a", "b"));
  }

  /** The first must be "a". */
  ReportNodeFixture(List<String> names) {
    this(names, Receipts.NONE);
  }

  ReportNodeFixture(List<String> names, Receipts receipts) {
    this.receipts = receipts;
    List<Member> members = names.stream().map(ReportNodeFixture::member).toList();
    catalog = new Catalog(CATALOG.plan(), CATALOG.enrolled(), members, Set.of());
    names.forEach(this::start);
    // Long enough that they no longer wait for the switches' clocks.
    run(5_600);
    Connection.Listener home = nodes.get("a").switches();
    honest = new Link(home, Identity.Role.SWITCH, "switch-0", toHonest::add);
    hostile = new Link(home, Identity.Role.SWITCH, "switch-1", toHostile::add);
    honest.receive(status(true, 1));
    hostile.receive(status(true, 1));
  }

  private void start(String name) {
    ReportNode.Environment environment =
        new ReportNode.Environment(
            Clock.of(() -> nowMs),
            (address, listener) -> dial(name, address, listener),
            tasks::add,
            task -> (workersStalled ? work : tasks).add(task),
            1,
            new SplittableRandom(name.hashCode()),
            pools.compute(name, (_, _) -> new ChunkPool(64 << 20)),
            ReportDisk.NONE,
            TimeBudget.DEFAULT);
    nodes.put(
        name,
        new ReportNode(
            name,
            name.equals("a") ? this : logOfSecond(),
            environment,
            new CompositeMeterRegistry()));
  }

  /** It loses all that it held. */
  void restart(String name) {
    linksOf.getOrDefault(name, List.of()).forEach(Link::close);
    linksOf.remove(name);
    start(name);
  }

  /** Connects as the hostile switch again, with another certificate. */
  Link connectHostile(BigInteger serial, long incarnation) {
    return connectHostile(serial, incarnation, 1);
  }

  Link connectHostile(BigInteger serial, long incarnation, int maxSamplingRate) {
    Identity identity = new Identity(Identity.Role.SWITCH, "switch-1", serial, maxSamplingRate);
    Link link = new Link(nodes.get("a").switches(), identity, toHostile::add);
    link.receive(status(true, incarnation));
    return link;
  }

  /** Connects as the hostile switch again, and sends nothing yet. */
  Link openHostile() {
    return new Link(nodes.get("a").switches(), Identity.Role.SWITCH, "switch-1", toHostile::add);
  }

  private AnswerLog logOfSecond() {
    InvocationHandler calls =
        (proxy, method, arguments) -> {
          if (method.getName().equals("inTouch") && secondIsOutOfTouch) {
            return false;
          }
          return method.getName().equals("catalog") && catalogOfSecond != null
              ? catalogOfSecond
              : method.invoke(this, arguments);
        };
    return (AnswerLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {AnswerLog.class}, calls);
  }

  SwitchStatus.Builder statusOf(boolean home, long incarnation) {
    return SwitchStatus.newBuilder().setIncarnation(incarnation).setHome(home).setUnixMs(nowMs);
  }

  byte[] status(boolean home, long incarnation) {
    return Messages.control(Upstream.newBuilder().setStatus(statusOf(home, incarnation)).build());
  }

  /** Runs to the answers' deadline at the latest, and checks that nobody else was harmed. */
  void finish() {
    while (nowMs < CLOSE_MS + Epochs.DEADLINE_MS
        && answers.size() < FuzzTargets.PLAN.queries().size()) {
      honest.receive(nowMs == CLOSE_MS ? FuzzTargets.HONEST_FRAME : status(true, 1));
      run(STEP_MS);
    }
    FuzzTargets.check(answers);
    require(!honest.closed, "the honest switch was cut off");
    require(peerLinks.stream().noneMatch(link -> link.closed), "the coordinators were parted");
    nodes.values().forEach(node -> node.fleet().devices());
  }

  void run(int forMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += STEP_MS) {
      runTasks();
      nodes.keySet().stream()
          .filter(name -> !name.equals(paused))
          .map(nodes::get)
          .forEach(ReportNode::tick);
      runTasks();
    }
  }

  void commitHeld() {
    heldCommit.complete(null);
    heldCommit = new CompletableFuture<>();
    runTasks();
  }

  long sinceCloseMs(long epoch) {
    return nowMs - Epochs.closeMs(epoch);
  }

  private void runTasks() {
    while (!workersStalled && !work.isEmpty()) {
      tasks.add(work.poll());
    }
    while (!tasks.isEmpty()) {
      tasks.poll().run();
    }
  }

  private Connection dial(String from, String to, Connection.Listener listener) {
    Link far = new Link(nodes.get(to).peers(), Identity.Role.COORDINATOR, from, null);
    Link near =
        new Link(
            listener,
            Identity.Role.COORDINATOR,
            to,
            unlessCut(from, to, message -> far.receive(betweenNodes.apply(message))));
    far.otherEnd = unlessCut(from, to, near::receive);
    peerLinks.addAll(List.of(near, far));
    for (String end : List.of(from, to)) {
      linksOf.computeIfAbsent(end, unused -> new ArrayList<>()).addAll(List.of(near, far));
    }
    return near;
  }

  private Consumer<byte[]> unlessCut(String from, String to, Consumer<byte[]> receiver) {
    return message -> {
      if (!cutBetween.containsAll(List.of(from, to))) {
        receiver.accept(message);
      }
    };
  }

  private static Member member(String name) {
    return new Member(name, name, name, name, name, true);
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public String cluster() {
    return id;
  }

  @Override
  public int wireVersion() {
    return wireVersion;
  }

  @Override
  public int installedSwitches() {
    return installedSwitches;
  }

  @Override
  public Receipts receipts() {
    return receipts;
  }

  @Override
  public boolean inTouch() {
    return true;
  }

  @Override
  public void yieldLead() {}

  @Override
  public boolean caughtUp() {
    return caughtUp;
  }

  @Override
  public long finalizedBelowEpoch() {
    return finalizedBelowEpoch;
  }

  @Override
  public long firstUnpublishedEpoch(long query) {
    long epoch = FuzzTargets.EPOCH;
    while (latest(query, epoch) != null) {
      epoch++;
    }
    return epoch;
  }

  @Override
  public Published latest(long query, long epoch) {
    return answers.stream()
        .filter(answer -> answer.query() == query && answer.epoch() == epoch)
        .map(answer -> new Published(answer.revision(), answer.contributors()))
        .reduce(null, (earlier, later) -> later);
  }

  @Override
  public CompletableFuture<Void> propose(List<Answer> proposed, Catalog madeBy) {
    proposedAnswers += proposed.size();
    if (dropsProposals) {
      return new CompletableFuture<>();
    }
    if (holdsCommits) {
      return heldCommit.thenRun(() -> answers.addAll(proposed));
    }
    answers.addAll(proposed);
    return CompletableFuture.completedFuture(null);
  }
}
