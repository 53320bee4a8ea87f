name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    # .ci/run needs Debian's packages, and root with the right to make network namespaces and mounts.
    container:
      image: debian:trixie
      options: --privileged --init
    # With few cores the tests run one by one, which takes hours.
    timeout-minutes: 360
    steps:
      - name: Install the JDK and Maven
        run: |
          apt-get update -q
          apt-get install -q -y --no-install-recommends \
            ca-certificates curl git maven openjdk-25-jdk-headless procps
      - uses: actions/checkout@v4
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: .ci/run
      - if: always()
        uses: actions/upload-artifact@v4
        with:
          name: reports
          path: |
            */target/surefire-reports
            */target/failsafe-reports
            system-tests/target/site/jacoco-aggregate
