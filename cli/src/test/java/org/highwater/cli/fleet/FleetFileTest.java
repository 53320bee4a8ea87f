package org.highwater.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FleetFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name\n7,fra-1\n8,\n",
        "\uFEFFID;Name\r\n7;fra-1\r\n;\r\n8;\r\n",
        "id,name\n# Frankfurt\n7,fra-1\n#9,gone\n8,\n",
        "id,name,collector,from,edge_interfaces\n7,fra-1,c,a.ipfix,501 502\n8,,c,b.ipfix,\"1,2\"\n",
        "sep=|\nid|name\n7|fra-1\n8\n",
        "Routers, 2027\n\nname\tnote\tid\n fra-1 \t\"a, b\"\t007\n\t\t8\n"
      })
  void readsWhatSpreadsheetsSave(String text) throws IOException {
    assertThat(read(text).routers())
        .map(router -> router.id() + "=" + router.name())
        .containsExactly("7=fra-1", "8=");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          7,fra-1 | needs a row of headings
          id,name | has no routers
          id,name~7,a~7,b | line 3: router 7 is further up
          id,name~7,a~8,a | line 3: router 7 is named a too
          id,name~seven,a | line 2: "seven" is not a switch's id
          id,name~7,a b | line 2: "a b" is not a name
          id,name~7,a,b | line 2: it has more cells
          rack,id~A1,0~#2,7 | line 3: it begins with #
          id,collector,from,edge_interfaces~7,fra,a.ipfix,"1,001" | may be one number or several
          id,collector,from,edge_interfaces~7,fra,a.ipfix,1 001 | may be one number or several
          id,name,name~7,a,b | two columns are headed name
          id,collector,from~7,fra,a.ipfix~8,FRA,b.ipfix | line 3: collector FRA is fra further up
          id,collector~7,fra | collector and from go together
          id,standby~7,ams | a standby needs a collector
          id,collector,standby,from~7,fra,FRA,ipfix://127.0.0.1:1 | its standby must be another collector
          id,collector,standby,from~7,fra,ams,capture://eth0 | a standby collector needs sflow:
          id,collector,from~7,../x,- | is not a collector's name
          id,collector,from~7,fra,sflow://127.0.0.1:6343 | needs max_sampling_rate
          id,collector,from,streams~7,fra,ipfix://127.0.0.1:4739,two | line 2: router 7: streams: expected a whole number
          id,collector,from,exporters~7,fra,ipfix://0.0.0.0:4739,192.0.2.1 | streams
          id,collector,from~7,fra,ipfix://127.0.0.1:1~8,fra,ipfix://127.0.0.1:1 | line 3: router 7 has the same
          """)
  void aMistakeIsNamed(String lines, String message) {
    assertThatThrownBy(() -> CollectorFolders.check(read(lines.replace('~', '\n') + "\n")))
        .hasMessageContaining(message);
  }

  @Test
  void theFileThatComesWithComposeIsAcceptedAsItIs() throws IOException {
    FleetFile shipped = new FleetFile(Path.of("../deploy/container/routers.csv"));
    CollectorFolders.check(shipped);
    assertThat(shipped.routers()).hasSize(1);
  }

  private FleetFile read(String text) throws IOException {
    return new FleetFile(Files.writeString(directory.resolve("routers.csv"), text));
  }
}
