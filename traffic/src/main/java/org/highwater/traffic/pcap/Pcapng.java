package org.highwater.traffic.pcap;

/** The numbers of pcapng's blocks and options. */
public final class Pcapng {
  public static final int SECTION = 0x0a0d0d0a;
  public static final int BYTE_ORDER = 0x1a2b3c4d;
  public static final int APPLICATION_OPTION = 4;

  public static final int INTERFACE = 1;
  public static final int NAME_OPTION = 2;
  static final int RESOLUTION_OPTION = 9;
  static final int OFFSET_OPTION = 14;

  static final int OLD_PACKET = 2;
  static final int SIMPLE_PACKET = 3;

  public static final int ENHANCED_PACKET = 6;
  public static final int FLAGS_OPTION = 2;
  public static final int INBOUND = 1;
  static final int OUTBOUND = 2;

  public static final int STATISTICS = 5;
  public static final int END_TIME_OPTION = 3;
  public static final int INTERFACE_DROPS_OPTION = 5;
  public static final int KERNEL_DROPS_OPTION = 7;

  /** Of local use: the writer's clock as it wrote the statistics, in the units of their time. */
  public static final int WRITTEN_TIME_OPTION = 0x8001;

  /** How the capture names itself in a section header. */
  public static final String OWN_APPLICATION = "highwater capture";

  private Pcapng() {}
}
