package org.highwater.language;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.grammar.QueryLanguageLexer;
import org.highwater.language.grammar.QueryLanguageParser;

/**
 * The query language. It can say every query that JSON can, and no other:
 *
 * <pre>SELECT src_ip WHERE proto = tcp HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%</pre>
 */
public final class QueryText {
  private QueryText() {}

  /**
   * @throws QueryTextException at the first mistake
   */
  public static Query parse(String text) {
    return parse(text, DeviceNames.NONE);
  }

  /** The same, with conditions that may name switches. */
  public static Query parse(String text, DeviceNames names) {
    return Translation.read(parser(text).single().query(), names, QueryJson::parse);
  }

  /** The same for a query that may leave out WITHIN, and a sum its HAVING. */
  public static QueryRequest parseRequest(String text, DeviceNames names) {
    return Translation.read(parser(text).single().query(), names, QueryJson::parseRequest);
  }

  /** Any number of queries, separated by semicolons. */
  public static List<Query> parseAll(String text) {
    return parseAll(text, DeviceNames.NONE);
  }

  public static List<Query> parseAll(String text, DeviceNames names) {
    return parser(text).script().query().stream()
        .map(query -> Translation.<Query>read(query, names, QueryJson::parse))
        .toList();
  }

  /** As {@link #parseRequest}, for any number of them. */
  public static List<QueryRequest> parseRequests(String text, DeviceNames names) {
    return parser(text).script().query().stream()
        .map(query -> Translation.read(query, names, QueryJson::parseRequest))
        .toList();
  }

  /** One line, which {@link #parse} reads back to an equal query. */
  public static String print(Query query) {
    return print(QueryRequest.of(query));
  }

  /** One line, which {@link #parseRequest} reads back to an equal request. */
  public static String print(QueryRequest request) {
    return Printer.print(request);
  }

  /**
   * A key for a person to read, with protocols and switches by name: {@code 6 (fra-edge-1) udp 53}.
   * The empty key reads {@code total}.
   */
  public static String printKey(Query query, List<?> parts, Map<Integer, String> deviceNames) {
    return Printer.key(query.key(), parts, deviceNames);
  }

  /** A value for a list's column, written as a threshold is: {@code 2000} or {@code 2 Gbps}. */
  public static Optional<ColumnValue> parseColumnValue(String text) {
    return Amounts.parseColumnValue(text.strip());
  }

  /** The text that {@link #parseColumnValue} reads back to an equal value. */
  public static String printColumnValue(ColumnValue value) {
    return Amounts.columnValue(value);
  }

  /** Its name if it has one, and otherwise its number. */
  public static String printProtocol(int number) {
    return Printer.protocol(number);
  }

  private static QueryLanguageParser parser(String text) {
    var lexer = new QueryLanguageLexer(CharStreams.fromString(text));
    var parser = new QueryLanguageParser(new CommonTokenStream(lexer));
    parser.removeErrorListeners();
    parser.addErrorListener(new SyntaxErrors());
    return parser;
  }
}
