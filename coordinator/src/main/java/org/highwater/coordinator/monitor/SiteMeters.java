package org.highwater.coordinator.monitor;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.function.ToIntFunction;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Site;

/** A series for each site, and for each pair of sites. Those of a site that is gone are removed. */
final class SiteMeters {
  private final MultiGauge switches;
  private final MultiGauge connected;
  private final MultiGauge homedElsewhere;
  private final MultiGauge missing;
  private final MultiGauge roundTrips;

  SiteMeters(MeterRegistry metrics) {
    switches = gauge("switches", "Switches whose nearest site this is", metrics);
    connected = gauge("switches.connected", "Those of them that have a home", metrics);
    homedElsewhere =
        gauge("switches.homed.elsewhere", "Those of them whose home is in another site", metrics);
    missing =
        gauge(
            "switches.missing",
            "Those of them that a standing query's answer lacks after its revisions",
            metrics);
    roundTrips = gauge("round.trip.seconds", "Between the coordinators of two sites", metrics);
  }

  void sample(List<Site> sites, DeviceSet lacked) {
    set(switches, sites, site -> site.switches().size());
    set(connected, sites, site -> site.connected().size());
    set(homedElsewhere, sites, site -> site.homedElsewhere().size());
    set(missing, sites, site -> site.switches().intersect(lacked).size());
    roundTrips.register(
        sites.stream()
            .<MultiGauge.Row<?>>flatMap(
                site ->
                    site.roundTripsMs().entrySet().stream()
                        .map(
                            to ->
                                MultiGauge.Row.of(
                                    Tags.of("site", site.name(), "to", to.getKey()),
                                    to.getValue() / 1e3)))
            .toList(),
        true);
  }

  private static void set(MultiGauge gauge, List<Site> sites, ToIntFunction<Site> figure) {
    gauge.register(
        sites.stream()
            .<MultiGauge.Row<?>>map(
                site -> MultiGauge.Row.of(Tags.of("site", site.name()), figure.applyAsInt(site)))
            .toList(),
        true);
  }

  private static MultiGauge gauge(String name, String description, MeterRegistry metrics) {
    return MultiGauge.builder("highwater.site." + name).description(description).register(metrics);
  }
}
