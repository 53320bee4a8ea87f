package org.highwater.coordinator.sheet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamesCsvTest {
  @TempDir Path directory;

  @Test
  void noUnseenCharacterSplitsALabel() throws IOException {
    assertThat(read("::1,\"Acme\u202fInc\u2007\"\n::2,\u200eAcme Inc\u200b\n").values())
        .containsExactly("Acme Inc", "Acme Inc");
  }

  @Test
  void theEncodingOfItsAccentsDoesNotSplitALabel() throws IOException {
    assertThat(read("::1,Te\u0301le\u0301\n::2,Télé\n").values()).containsExactly("Télé", "Télé");
  }

  @Test
  void theApostropheThatAnExportAddsIsTakenOff() throws IOException {
    assertThat(read("::1,'@Home\n::2,'t Hoekje\n").values()).containsExactly("@Home", "'t Hoekje");
  }

  @Test
  void readsWhatASpreadsheetWrites() throws IOException {
    assertThat(
            read(
                "\uFEFFprefix,customer,note\r\n# old\r\n\r\n10.0.0.7/8, \"Acme, Inc.\",x\r\n2001:DB8::/32,Zoë\r\n"))
        .containsExactly(entry("10.0.0.0/8", "Acme, Inc."), entry("2001:db8::/32", "Zoë"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      10.0.0.0/33,a;10.0.0.0/8,b | line 1: "10.0.0.0/33" is not
      10.0.0.0/8,a;10.1.0.0/16   | line 2: expected a comma
      10.0.0.0/8,a;10.0.0.1/8,b  | line 2: 10.0.0.0/8 is named a
      prefix,label               | no entries
          ::1,a;::2,b;::3,c          | it has 3 entries, and may have 2
      """)
  void aMistakeNamesItsLine(String lines, String message) {
    assertThatThrownBy(() -> read(lines.replace(';', '\n') + "\n")).hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "prefix,label,limit\n10.0.0.0/8,acme,2.5 Gbps\n11.0.0.0/8,acme,\n",
        "Prefix;Customer;Limit\r\n;;\r\n  \r\n10.0.0.0/8;acme;2,5 Gbps\r\n11.0.0.0/8;acme;2500 Mbps\r\n",
        "sep=|\ncustomer|prefix|limit\nacme|10.0.0.0/8|2.5Gbps\nacme|11.0.0.0/8\n",
        "Customers 2027\t\t\n\nPrefix\tLimit (Gbps)\tName\n10.0.0.0/8\t2.5\tacme\n11.0.0.0/8\t2,50E+00\tacme\n",
        "Limits, January\n,name,note,prefix,limit [Mbps]\n,acme,x,10.0.0.0/8,\"2,500\"\n,acme,y,11.0.0.0/8,2 500\n"
      })
  void readsLimitsHoweverTheyWereSaved(String text) throws IOException {
    NamesCsv csv = open(text);
    assertThat(csv.names(2))
        .containsExactly(entry("10.0.0.0/8", "acme"), entry("11.0.0.0/8", "acme"));
    assertThat(csv.limits(note -> {})).isEqualTo(Map.of("limit", Map.of("acme", "2.5 Gbps")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    prefix;label;limit~10.0.0.0/8;a;1.250 Gbps       | line 2: the mark in 1.250 may be
    prefix,label,limit~10.0.0.0/8,a,1,250            | line 2: it has more cells
    prefix,label,limit~10.0.0.0/8,a,2 GB             | line 2: "2 GB" is not
    prefix,label,Limit GB/s~10.0.0.0/8,a,2           | line 2: "2 GB/s" is not
    prefix,label,Gigabit limit~10.0.0.0/8,a,2        | line 2: "2 Gigabit" is not
    prefix,label,limit (GB)~10.0.0.0/8,a,2           | line 2: "2 GB" is not
    prefix,label,limit~10.0.0.0/8,a,1~11.0.0.0/8,a,2 | line 3: a has the limit 1 further up
    prefix,label,Limit pps (x1000)~10.0.0.0/8,a,2    | line 2: its heading leaves the unit of 2 unclear
    prefix,label,Limit bps (millions)~10.0.0.0/8,a,2 | line 2: its heading leaves the unit of 2 unclear
    prefix,label,Limit per second~10.0.0.0/8,a,2k    | line 2: its heading leaves the unit of 2k unclear
    10.0.0.0/8,a,2 Gbps                              | column 3 needs a heading
    prefix,limit,scans~10.0.0.0/8,2 Gbps,300         | several columns could hold the names
          a,b,10.0.0.0/8                                   | several columns could hold the names
    """)
  void whatIsAmbiguousNamesItsCause(String lines, String message) {
    assertThatThrownBy(() -> open(lines.replace('~', '\n')).limits(note -> {}))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Limit Gb/s",
        "Gbps limit",
        "Limit Gbps (inbound)",
        "Limit (Gbps)*",
        "Limit (Gbps) 2027",
        "limit_gbit",
        "LimitGbps",
        "limit_gbps"
      })
  void aUnitIsFoundAnywhereInAHeading(String heading) throws IOException {
    assertThat(
            open("prefix,label," + heading + "\n10.0.0.0/8,acme,40\n").limits(note -> {}).values())
        .containsExactly(Map.of("acme", "40 Gbps"));
  }

  @Test
  void aCellWithItsOwnUnitNeedsNoClearHeading() throws IOException {
    String text = "prefix,label,Limit per second\n10.0.0.0/8,acme,2 kpps\n";
    assertThat(open(text).limits(note -> {}).values()).containsExactly(Map.of("acme", "2 kpps"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "203.0.113.0 /24",
        "203.0.113.0 - 203.0.113.255",
        "\"203.0.113.0/24, 2001:db8::/32\"",
        "2001:db8::/32 (new)",
        "net 203.0.113.0/24",
        "10/8"
      })
  void aMistypedFirstEntryIsNotTakenForTheHeadings(String cell) {
    for (String above : List.of("prefix,customer", "Netz,Kunde", "")) {
      assertThatThrownBy(() -> read(above + "\n" + cell + ",Acme\n192.0.2.0/24,Globex\n"))
          .hasMessageContaining("line 2: \"" + cell.replace("\"", "") + "\" is not a prefix");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          prefix,customer~to come,Acme~::2,b             | line 2: "to come" is not
          customer,prefix~a,::1~#1 Hosting,::2           | line 3: it begins with #
          prefix,customer~::1,a~::2,Acme, Inc.           | line 3: it has more cells
          prefix,customer,note~::1,a,~::2,Acme, Inc.,    | line 3: it has more cells
          ::1,Acme, Inc.~::2,b                           | line 1: it has more cells
          """)
  void noRowIsDroppedOrCutShortWithoutAWord(String lines, String message) {
    assertThatThrownBy(() -> read(lines.replace('~', '\n'))).hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Customers in 10.0.0.0/8~2027-01-09 12:00:00,exported~prefix,customer~::1,#1 Hosting",
        "#::2,Gone~# a,\"stray quote~::1,#1 Hosting",
        "customer,prefix~\"#1 Hosting\",::1",
        "prefix,customer,~::1,#1 Hosting,a note",
        "prefix,customer~::1,#1 Hosting,,"
      })
  void titlesCommentsAndNotesAreStillPassedOver(String lines) throws IOException {
    assertThat(read(lines.replace('~', '\n'))).containsExactly(entry("::1/128", "#1 Hosting"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Limit (bps)     | 10G     | 1     | 10 Gbps
          Limit (Gbps)    | 500M    | 10    | 500 Mbps
          Limit (Gbps)    | 2.500   | 0.500 | 2.5 Gbps
          Limit (pps)     | 500k    | 1     | 500 kpps
          Limit (sources) | 5k      | 1k    | 5000
          Limit (Mbps)    | "2,500" | 500   | 2.5 Gbps
          Limit (Mbps)    | "3,125" | 0.5   | 3.125 Gbps
          Limit (Gbps)    | 3.125   | 10    | 3.125 Gbps
          """)
  void aLimitIsReadByItsHeadingAndItsColumn(String heading, String cell, String other, String meant)
      throws IOException {
    assertThat(limits(heading, cell, other).get("limit")).containsEntry("a", meant);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Limit (Mbps) | 10k     | 1       | 10k may be kbps or thousands of Mbps
          Limit (GB/s) | 10G     | 1G      | "10G GB/s" is not
          Limit (Gbps) | "2,500" | "0,500" | the mark in 2,500 may be
          Limit (Gbps) | "3,125" | "2,5"   | the mark in 3,125 may be
          Limit (Gbps) | "3,125" | 10      | the mark in 3,125 may be
          Limit (Gbps) | "2,500" | "1,000" | the mark in 2,500 may be
          Limit (pps)  | 500.000 | 800     | the mark in 500.000 may be
          Limit (Mbps) | 2.500   | 1.000   | the mark in 2.500 may be
          Limit (Mbps) | 2.500   | "0,5"   | the mark in 2.500 may be
          """)
  void aLimitWithTwoReadingsIsRefused(String heading, String cell, String other, String message) {
    assertThatThrownBy(() -> limits(heading, cell, other))
        .hasMessageContaining("line 2: " + message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Customer,Network,Mask,limit~Acme,203.0.112.0,22,4 Gbps | line 2: 203.0.112.0 may be one address, or a network whose extent is the 22 in column 3
          Network,Netmask,Customer~203.0.112.0,255.255.252.0,Acme | the 255.255.252.0 in column 2
          From,To,Customer~203.0.112.0,203.0.115.255,Acme         | the 203.0.115.255 in column 2
          Netz,Länge,Kunde~2001:db8::,32,Acme                     | the 32 in column 2
          203.0.112.0,22,Acme~198.51.100.7,32,Globex              | the 22 in column 2
          203.0.112.0,/22,Acme                                    | the /22 in column 2
          Prefix,Status,VRF,Tenant~10.0.0.0/8,Active,,Acme        | several columns could hold the names (Status, Tenant)
          Prefix,Name,Customer~10.0.0.0/8,core,Acme               | several columns could hold the names (Name, Customer)
          prefix,tenant,name~10.0.0.0/8,Acme,dmz                  | several columns could hold the names (tenant, name)
          prefix,customer id,customer name~10.0.0.0/8,17,Acme     | several columns could hold the names (customer id, customer name)
          Range Start,Range End,Customer~10.0.0.0,10.0.0.255,Acme | the 10.0.0.255 in column 2
          first_host,customer,last_host~10.0.0.1,Acme,10.0.0.254  | the 10.0.0.254 in column 3
          2001:db8::,2001:db8::ffff,Acme                          | the 2001:db8::ffff in column 2
          Address,Prefix,Customer~10.0.0.1,24,Acme                | the 24 in column 2
          Range Start,Range End,Customer~10.9.0.7,-,b~10.0.0.0,10.0.0.255,a | the 10.0.0.255 in column 2
          Range Start,Range End,Customer~10.9.0.7,10.9.0.0,b~10.0.0.0,10.0.0.9,a | the 10.0.0.9 in column 2
          Address,Prefix,Customer~10.0.0.0,16,a~10.9.0.7,host,b   | the 16 in column 2
          Netz,Länge,Kunde~10.0.0.0,16,a~10.9.0.0,244,b           | the 16 in column 2
          Start,Addresses,Customer~10.9.0.7,1,b~10.0.0.0,768,a    | the 768 in column 2
          Netz,Anzahl,Customer~10.0.0.0,"65,536",a~10.9.0.7,1,b   | the 65,536 in column 2
          Netz,Customer,Nutzbar~10.0.0.0,a,254                    | the 254 in column 3
          Netz,Customer,Ende~10.0.0.0,a,10.0.3.255                | the 10.0.3.255 in column 3
          Netz,Customer,Ende~2001:db8::,a,2001:db8::ffff          | the 2001:db8::ffff in column 3
          Netz,Customer,ACL~10.0.0.0,a,0.0.0.255                  | the 0.0.0.255 in column 3
          prefix,customer,Account limit~10.0.0.0/8,a,5G           | line 2: 5G may be a rate, or an amount
          prefix,customer,limit~10.0.0.0/8,a,5G                   | line 2: 5G may be a rate, or an amount
          prefix,customer,Limit (in)~10.0.0.0/8,a,100M            | line 2: 100M may be a rate, or an amount
          sep=#~10.0.0.0/8#a                                      | # cannot separate cells
          sep="~10.0.0.0/8"a                                      | " cannot separate cells
          """)
  void aFileWithTwoReadingsIsRefusedWithBoth(String lines, String message) {
    assertThatThrownBy(() -> open(lines.replace('~', '\n')).limits(note -> {}))
        .hasMessageContaining(message);
  }

  @Test
  void aRangeIsFoundBelowAnyNumberOfHosts() {
    String hosts = "10.9.0.7,,b\n".repeat(1_000);
    assertThatThrownBy(() -> open("Von,Bis,Customer\n" + hosts + "10.0.0.0,10.0.0.255,a\n"))
        .hasMessageContaining("line 1002: 10.0.0.0 may be one address");
  }

  @Test
  void aNumberThatFitsItsAddressByChanceIsNoExtent() throws IOException {
    assertThat(
            open("Prefix,VLAN,Customer\n10.0.0.8,8,a\n10.0.0.9,100,b\n10.0.0.10,200,c\n").names(3))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Prefix,VLAN,Customer~10.0.0.1,100,Acme",
        "Prefix,Mask,Customer~10.0.0.1/32,32,Acme",
        "host,owner,burst,notes~10.0.0.1,Acme,5,call first",
        "10.0.0.1,Acme,call first",
        "host,name,site~10.0.0.1,Acme,fra",
        "host,customer,gateway,End date~10.0.0.1,Acme,10.0.0.254,20270101",
        "prefix,customer,LimitBytes~10.0.0.1,Acme,5G",
        "prefix,customer,limit (bytes)~10.0.0.1,Acme,5G"
      })
  void aFileWithOneReadingIsTaken(String lines) throws IOException {
    NamesCsv csv = open(lines.replace('~', '\n'));
    csv.limits(note -> {});
    assertThat(csv.names(1)).containsExactly(entry("10.0.0.1/32", "Acme"));
  }

  private Map<String, Map<String, String>> limits(String heading, String ofA, String ofB)
      throws IOException {
    return open("prefix,label,%s\n::1,a,%s\n::2,b,%s\n".formatted(heading, ofA, ofB))
        .limits(note -> {});
  }

  private Map<String, String> read(String text) throws IOException {
    return open(text).names(2);
  }

  private NamesCsv open(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("list.csv"), text);
    return new NamesCsv(
        TextFile.decode("list.csv", Files.readAllBytes(file)),
        10_000,
        "a prefix",
        prefix -> Prefixes.parse(prefix).map(Prefix::toString));
  }
}
