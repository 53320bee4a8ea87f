package org.highwater.lab.launch;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.List;
import org.highwater.core.catalog.Member;
import org.jspecify.annotations.Nullable;

/**
 * One process of a lab, as {@code cluster.json} lists it.
 *
 * @param role {@code coordinator} or {@code switch}
 * @param pid as last started by the launcher; {@link Cluster#handle} finds the present one
 * @param api null for a switch process, like {@code dataDir}
 * @param switches null for a coordinator
 * @param address the IP address that it uses
 * @param site null unless the lab has sites
 * @param log the file that has its output
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record LabProcess(
    String name,
    String role,
    long pid,
    @Nullable String api,
    @JsonProperty("data_dir") @Nullable String dataDir,
    @Nullable List<Integer> switches,
    @Nullable String address,
    @Nullable String site,
    @Nullable String log,
    List<String> command) {
  private static final String COORDINATOR = "coordinator";
  private static final String SWITCH = "switch";

  static LabProcess coordinator(
      String name, String api, String address, LabDirectory directory, List<String> command) {
    String data = directory.data(name).toString();
    String log = directory.log(name).toString();
    return new LabProcess(name, COORDINATOR, 0, api, data, null, address, null, log, command);
  }

  static LabProcess switches(
      String name, List<Integer> ids, @Nullable String address, Path log, List<String> command) {
    return new LabProcess(name, SWITCH, 0, null, null, ids, address, null, log.toString(), command);
  }

  /** A coordinator of a fleet, which only its own machine can start. */
  static LabProcess elsewhere(Member member) {
    String site = member.site().equals(Member.DEFAULT_SITE) ? null : member.site();
    return new LabProcess(
        member.name(), COORDINATOR, 0, member.api(), null, null, null, site, null, List.of());
  }

  /** All the switches of a fleet, however its machines divide them. */
  static LabProcess elsewhere(List<Integer> ids) {
    return new LabProcess("switches", SWITCH, 0, null, null, ids, null, null, null, List.of());
  }

  @JsonIgnore
  public boolean isCoordinator() {
    return role.equals(COORDINATOR);
  }

  LabProcess withPid(long pid) {
    return new LabProcess(name, role, pid, api, dataDir, switches, address, site, log, command);
  }

  LabProcess withSite(String site) {
    return new LabProcess(name, role, pid, api, dataDir, switches, address, site, log, command);
  }

  LabProcess withCommand(List<String> command) {
    return new LabProcess(name, role, pid, api, dataDir, switches, address, site, log, command);
  }
}
