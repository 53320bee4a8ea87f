openapi: 3.1.0
info:
  title: Highwater
  version: 0.2.0
  description: >-
    Standing threshold queries over a whole network's traffic, answered every 5-second epoch.
    Every coordinator serves all of this. After a 503, ask another. x-role is the least role that
    may call an operation. Every change takes the headers that components.parameters describes as
    IdempotencyKey and LastChange. Later versions may add fields to any reply. The header
    Highwater-Cluster has the cluster's id in every reply. A request that has it gets a 421 from any other cluster.
security: [{bearer: []}]

paths:
  /v1/queries:
    post:
      operationId: submitQuery
      summary: Save a query, if it fits
      description: >-
        first_epoch is normally 2.5 to 7.5 s away. The query is not listed before its 201. One that is cancelled
        before it began has last_epoch = first_epoch - 1, and no answer. Its key is kept as long as it is. Any owner
        may use any name, but a name is public only for the owner who had it first: another's public_name is its id,
        until its first edit after the name has become free. Either the epsilon or the threshold of an offer is enough
        alone. Offers fit the caller's quota, but can still be refused on a plan that is nearly full.
      x-role: operator
      parameters:
        - name: Idempotency-Key
          in: header
          description: A retry by the same owner with the same key gets the same 201.
          schema: {type: string, maxLength: 255}
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "201":
          description: Saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedQuery"}}}
        "422":
          description: It does not fit. Names the short budget, and offers what would fit.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listQueries
      summary: Every acknowledged query, with the cancelled ones that are still kept
      x-role: viewer
      parameters:
        - {name: state, in: query, schema: {enum: [standing, cancelled]}}
        - {name: owner, in: query, schema: {type: string}}
        - {name: envelope, in: query, description: Only standing queries whose last answer had more traffic than their envelope., schema: {enum: [outside]}}
        - {name: pending, in: query, description: First wait for the saved queries and edits that the switches have yet to confirm. Use it to decide what to change after a request whose outcome is unknown., schema: {enum: [await]}}
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties: {queries: {type: array, items: {$ref: "#/components/schemas/SavedQuery"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/batch:
    post:
      operationId: submitQueries
      summary: Save many queries, each if it fits beside those before it
      description: A 429 or 503 may come after some were saved. Send the same batch again, with the same key.
      x-role: operator
      parameters:
        - name: Idempotency-Key
          in: header
          description: A retry by the same owner with the same key gets each 201 and 422 again. Another batch with that key gets a 409.
          schema: {type: string, maxLength: 255}
      requestBody:
        required: true
        description: At most 4 MB.
        content:
          application/json:
            schema:
              type: object
              required: [queries]
              additionalProperties: false
              properties:
                queries: {type: array, maxItems: 2000, items: {description: A JSON body of POST /v1/queries.}}
      responses:
        "200":
          description: For each query in order, the status and body that it would have got alone.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [status, body]
                      properties:
                        status: {type: integer}
                        body: {anyOf: [{$ref: "#/components/schemas/SavedQuery"}, {$ref: "#/components/schemas/Problem"}]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/explain:
    post:
      operationId: explainQuery
      summary: A query's cost and verdict, without saving it
      x-role: viewer
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: What a submission would be told now.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: showQuery
      summary: One query
      x-role: viewer
      responses:
        "200":
          description: The query.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedQuery"}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: editQuery
      summary: Save the next version of one's own query; an administrator may edit any
      description: It keeps its id, history, alert rules and firing alerts, and misses no epoch. A refusal changes nothing. Edits of different fields that are sent at once all take effect. Of several within a few seconds, only the last may be answered. A cancelled query is a 409.
      x-role: operator
      requestBody: {$ref: "#/components/requestBodies/Edit"}
      responses:
        "200":
          description: Saved. A retry with the same Idempotency-Key gets the same reply.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedEdit"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelQuery
      summary: Cancel one's own query; an administrator may cancel any
      x-role: operator
      responses:
        "200":
          description: Cancelled. A retry gets the same reply.
          content:
            application/json:
              schema:
                type: object
                required: [id, last_epoch, alert_rules]
                properties:
                  id: {type: string}
                  last_epoch: {type: integer}
                  alert_rules:
                    type: array
                    description: The rules that end with it. Their firing alerts are resolved.
                    items:
                      type: object
                      required: [id, owner, destination]
                      properties: {id: {type: string}, owner: {type: string}, destination: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}/explain:
    post:
      operationId: explainEdit
      summary: An edit's cost and verdict, in place of the present version, without saving it
      x-role: viewer
      parameters: [{$ref: "#/components/parameters/Id"}]
      requestBody: {$ref: "#/components/requestBodies/Edit"}
      responses:
        "200":
          description: What the edit would be told now.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}/answers:
    get:
      operationId: readHistory
      summary: A query's answers over a range of epochs; by default the last 60
      x-role: viewer
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {name: from_epoch, in: query, schema: {type: integer}}
        - {name: from, in: query, description: A time in place of from_epoch., schema: {type: string, format: date-time}}
        - {name: to_epoch, in: query, description: Inclusive., schema: {type: integer}}
        - {name: to, in: query, description: A time in place of to_epoch., schema: {type: string, format: date-time}}
        - {name: step_epochs, in: query, description: "Only the epochs that are multiples of this. A page then spans as many times more.", schema: {type: integer, minimum: 1, maximum: 17280, default: 1}}
        - {$ref: "#/components/parameters/Top"}
        - {$ref: "#/components/parameters/Key"}
        - {$ref: "#/components/parameters/Revision"}
      responses:
        "200":
          description: Oldest first, up to 720 epochs or about 4 MB.
          content:
            application/json:
              schema:
                type: object
                required: [answers, oldest_epoch, next_epoch]
                properties:
                  answers: {type: array, items: {$ref: "#/components/schemas/Answer"}}
                  oldest_epoch: {type: integer, description: The query's oldest epoch that is kept.}
                  next_epoch: {type: [integer, "null"], description: The next page's from_epoch.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}/answers/{epoch}:
    get:
      operationId: readAnswer
      summary: One answer; 404 if it is not published, 410 if it is past retention
      x-role: viewer
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - name: epoch
          in: path
          required: true
          description: >-
            An epoch's number, an RFC 3339 time within it, or latest: the newest answer that has the
            switches which are steadily late, whatever revision says.
          schema: {type: string}
        - {$ref: "#/components/parameters/Revision"}
      responses:
        "200":
          description: The same bytes on every coordinator, for ever.
          headers:
            Highwater-Age-Ms: {description: "For latest: how long ago its epoch closed.", schema: {type: integer}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}/recent-keys:
    get:
      operationId: readRecentKeys
      summary: Every key of the answers and revisions that were published in the last minute
      x-role: viewer
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {name: top, in: query, schema: {type: integer, default: 2000, maximum: 2000}}
      responses:
        "200":
          description: Highest rate first. Each key is as it was in the answer that gave it its highest rate.
          content:
            application/json:
              schema:
                type: object
                required: [complete, keys]
                properties:
                  complete: {type: boolean, description: False if top left keys out.}
                  keys:
                    type: array
                    items:
                      type: object
                      required: [key, estimate, lower, upper, epoch, revision, covered_epochs]
                      properties:
                        key: {type: array, items: {type: [string, integer]}}
                        estimate: {type: number}
                        lower: {type: number}
                        upper: {type: number}
                        epoch: {type: integer}
                        revision: {type: integer}
                        covered_epochs: {type: integer, description: How many epochs the figures are for.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}/series:
    get:
      operationId: readSeries
      summary: A kept query's sums for the steps that begin in a range
      description: >-
        A point appears once its epochs can get no more revisions, and then never changes. A range that begins more than
        keep_days ago is a 410. One that is too much for one request is a 400 that says what to do. A coordinator that
        lacks a point which exists says 503. The series outlasts a cancel.
      x-role: viewer
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/FromMs"}
        - {$ref: "#/components/parameters/ToMs"}
        - {$ref: "#/components/parameters/StepSeconds"}
        - {name: top, in: query, description: Keeps so many of the largest keys., schema: {type: integer, minimum: 1}}
        - {name: key, in: query, description: "Keeps one key, as its fields' text joined by commas.", schema: {type: string}}
        - {name: format, in: query, description: "CSV has a row for each key, with its rates in bits or packets a second.", schema: {enum: [json, csv], default: json}}
      responses:
        "200":
          description: Oldest first. A step in which the query has no epoch has no point.
          content:
            text/csv: {schema: {type: string}}
            application/json:
              schema:
                type: object
                required: [measure, points]
                properties:
                  measure: {enum: [bytes, packets]}
                  omitted_upper: {type: array, items: {type: number}, description: "For each point, the most that a key can have which this reply does not show there, whether unlisted or left out by top or key."}
                  filter_edits: {$ref: "#/components/schemas/FilterEdits"}
                  points:
                    type: array
                    items:
                      type: object
                      required: [start_ms, epochs, gaps, delta, unlisted_upper, keys]
                      properties:
                        start_ms: {type: integer}
                        epochs: {type: integer, description: How many of the query's epochs it covers.}
                        gaps: {type: integer, description: "How many (switch, epoch) pairs their last revisions name as missing."}
                        delta: {type: number, description: The chance that anything in this point is wrong.}
                        unlisted_upper: {type: number, description: "No key is above this that the whole point, before top and key, does not list."}
                        keys:
                          type: array
                          description: By falling estimate.
                          items:
                            type: object
                            required: [key, estimate, lower, upper]
                            properties:
                              key: {type: array, items: {type: [string, integer]}}
                              estimate: {type: number}
                              lower: {type: number}
                              upper: {type: number}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}/percentile:
    get:
      operationId: readPercentile
      summary: For each key of a series, the ceil(p / 100 × points)th smallest of its sums
      x-role: viewer
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/FromMs"}
        - {$ref: "#/components/parameters/ToMs"}
        - {$ref: "#/components/parameters/StepSeconds"}
        - {name: top, in: query, description: Keeps so many of the largest keys., schema: {type: integer, minimum: 1}}
        - {name: key, in: query, description: "Keeps one key, as its fields' text joined by commas.", schema: {type: string}}
        - {name: format, in: query, description: "CSV has a row for each key, with its rates in bits or packets a second.", schema: {enum: [json, csv], default: json}}
        - {name: p, in: query, schema: {type: number, exclusiveMinimum: 0, maximum: 100, default: 95}}
      responses:
        "200":
          description: Every key that some point lists, by falling upper end.
          content:
            text/csv: {schema: {type: string}}
            application/json:
              schema:
                type: object
                required: [measure, step_seconds, points, partial_points, gaps, delta, keys]
                properties:
                  measure: {enum: [bytes, packets]}
                  step_seconds: {type: integer}
                  points: {type: integer}
                  partial_points: {type: integer, description: "Points that cover only a part of their step, as a query's first and last may."}
                  filter_edits: {$ref: "#/components/schemas/FilterEdits"}
                  gaps: {type: integer}
                  delta: {type: number, description: The points' deltas added up.}
                  keys:
                    type: array
                    items:
                      type: object
                      required: [key, lower, upper, rate_lower, rate_upper]
                      properties:
                        key: {type: array, items: {type: [string, integer]}}
                        lower: {type: number}
                        upper: {type: number}
                        rate_lower: {type: number, description: "With rate_upper, the same percentile of the points' mean rates, in bits or packets a second. Each mean is over the epochs that its point covers."}
                        rate_upper: {type: number}
        default: {$ref: "#/components/responses/Problem"}
  /v1/answers/stream:
    get:
      operationId: followAnswers
      summary: Answers and revisions as server-sent events, in the order of publication
      x-role: viewer
      parameters:
        - {name: from_epoch, in: query, description: "If absent, from now on.", schema: {type: integer}}
        - {name: from, in: query, description: A time in place of from_epoch., schema: {type: string, format: date-time}}
        - name: query
          in: query
          description: Ids, repeated or separated by commas.
          schema: {type: array, items: {type: string}}
        - {$ref: "#/components/parameters/Top"}
        - {$ref: "#/components/parameters/Key"}
        - name: switches
          in: query
          description: >-
            With `once`, long lists of switches come as an event of the type `switches`, with no id,
            whenever they change. An answer without `contributors` has the fields of the last one.
          schema: {enum: [always, once], default: always}
        - name: early
          in: query
          description: >-
            Adds early notices. Each is an event of the type `early`, with no id, and with `query`,
            `version`, `epoch`, `key`, `lower` and `threshold` as its data.
          schema: {type: boolean, default: false}
        - name: Last-Event-ID
          in: header
          description: Resumes without a gap on any coordinator, or gets 410. Overrides from_epoch.
          schema: {type: string}
      responses:
        "200":
          description: >-
            Each event has an id and an Answer as its data. A comment comes every 250 ms while the
            coordinator is in touch with a majority.
          headers: {Highwater-Oldest-Epoch: {schema: {type: integer}}}
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/answers/metrics:
    get:
      operationId: scrapeAnswers
      summary: Each standing query's current answer, as Prometheus text
      x-role: viewer
      parameters:
        - name: query
          in: query
          description: Ids or names, repeated. If absent, all standing queries.
          schema: {type: array, items: {type: string}}
        - name: top
          in: query
          description: The most keys of one query, largest first.
          schema: {type: integer, minimum: 0, default: 20}
        - name: max_keys
          in: query
          description: The most keys of all queries together. Each key is three series.
          schema: {type: integer, minimum: 0, maximum: 50000, default: 5000}
      responses:
        "200":
          description: Sums are in bits or packets a second.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/alerts:
    get:
      operationId: listFiringAlerts
      summary: The alerts that are firing
      x-role: viewer
      responses:
        "200":
          description: By rule. The list trails by up to an epoch, and the figures by up to a minute.
          content:
            application/json:
              schema:
                type: object
                required: [alerts]
                properties: {alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/incidents:
    get:
      operationId: listIncidents
      summary: The attacks of the last 90 days, each with all the alerts that it raised
      x-role: viewer
      parameters:
        - {name: state, in: query, schema: {enum: [open, ended]}}
        - {name: target, in: query, description: "An address or prefix that overlaps the target or has its label; or a label, a title or an alert's key, in any case.", schema: {type: string}}
        - {name: from, in: query, description: Leaves out those that had ended by then., schema: {type: string, format: date-time}}
        - {name: to, in: query, description: Leaves out those that began later., schema: {type: string, format: date-time}}
        - {name: from_epoch, in: query, schema: {type: integer}}
        - {name: to_epoch, in: query, schema: {type: integer}}
        - {name: before, in: query, description: "For the next page: the last id of this one.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, default: 100}}
      responses:
        "200":
          description: Newest first.
          content:
            application/json:
              schema:
                type: object
                required: [incidents]
                properties: {incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/incidents/{id}:
    get:
      operationId: getIncident
      summary: An incident's whole report
      x-role: viewer
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: That incident, or the one of which it turned out to be a part.
          content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/mitigations:
    get:
      operationId: listMitigations
      summary: The routes of the alerts that go to highwater mitigate
      x-role: viewer
      responses:
        "200":
          description: By rule.
          content:
            application/json:
              schema:
                type: object
                required: [mitigations]
                properties: {mitigations: {type: array, items: {$ref: "#/components/schemas/Mitigation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/mitigations/{id}/approve:
    post:
      operationId: approveMitigation
      summary: Announce an alert's routes; for the rule's owner or an administrator
      x-role: operator
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      requestBody: {$ref: "#/components/requestBodies/RouteDecision"}
      responses:
        "200":
          description: The decision is saved. Its state follows once mitigate has obeyed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Mitigation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/mitigations/{id}/withdraw:
    post:
      operationId: withdrawMitigation
      summary: Withdraw an alert's routes while it fires; for the rule's owner or an administrator
      x-role: operator
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      requestBody: {$ref: "#/components/requestBodies/RouteDecision"}
      responses:
        "200":
          description: The decision is saved. Its state follows once mitigate has obeyed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Mitigation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/rules:
    get:
      operationId: listAlertRules
      summary: Every alert rule, and how far its alerts have been delivered
      x-role: viewer
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [rules]
                properties: {rules: {type: array, items: {$ref: "#/components/schemas/AlertRule"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addAlertRule
      summary: Raise alerts from a standing query's answers; the same request gives the same rule
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [query, destination]
              properties:
                query: {type: string}
                destination: {type: string}
                on_keys: {type: boolean, default: true}
                on_degraded: {type: boolean, default: true}
                for_epochs: {type: integer, minimum: 1, default: 1}
                hold_down_epochs: {type: integer, minimum: 1, default: 12}
                succeeds: {type: string, description: "A rule that this one is about to replace. Approvals and withdrawals of its routes hold for this one's too."}
                replaces: {type: string, description: "A standing rule with this query, destination and on_keys. It takes these settings in one change, and keeps its id, its alerts and the decisions on its routes."}
                paused: {type: boolean, description: "With replaces. True keeps the firing alerts, but raises no other key. False raises keys again, from the epoch in which all changes to the query and its lists hold."}
      responses:
        "201":
          description: Saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertRule"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/rules/{id}:
    delete:
      operationId: removeAlertRule
      summary: Remove one's own rule, and resolve its alerts
      x-role: operator
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: Saved.
          content:
            application/json:
              schema: {type: object, required: [id], properties: {id: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/destinations:
    get:
      operationId: listAlertDestinations
      summary: Where alerts may be sent
      x-role: viewer
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema:
                type: object
                required: [destinations]
                properties:
                  destinations: {type: array, items: {$ref: "#/components/schemas/AlertDestination"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/destinations/{name}/explain:
    post:
      operationId: explainAlertDestination
      summary: Which settings a PUT with this body would change, without saving it
      x-role: administrator
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses:
        "200":
          description: The differences.
          content:
            application/json:
              schema:
                type: object
                required: [name, action, changes]
                properties:
                  name: {type: string}
                  action: {enum: [add, replace, keep]}
                  changes: {type: array, items: {enum: [kind, url, basic_user, credential, ca_certificates]}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/destinations/{name}:
    put:
      operationId: putAlertDestination
      summary: Add a destination, or change one
      x-role: administrator
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [kind, url]
              properties:
                kind: {enum: [webhook, alertmanager, blackhole, flowspec], description: "The last two are `highwater mitigate`. A rule for one is a 409 if no route could match its query, if that has a limit or a share, or if the rule's owner does not own the query and its lists."}
                url: {type: string, description: "A webhook's URL, or the base URL of another kind."}
                bearer_token: {type: string, description: Sent with each request; never shown.}
                allow_plain_http: {type: boolean, default: false, description: "Lets a token, a password or anything after the URL's host go over http:// beyond loopback. Not for blackhole or flowspec."}
                secret_url: {type: boolean, deprecated: true, default: false, description: "It has no effect, since everything after a URL's host is secret."}
                basic_user: {type: string, description: "For Basic authentication, in place of `bearer_token`. Not for blackhole or flowspec."}
                basic_password: {type: string, description: "Goes with `basic_user`; never shown."}
                keep_bearer_token: {type: boolean, default: false, description: "Without a new token or password, keeps the one that it has."}
                ca_certificates: {type: string, description: "In PEM form. Its HTTPS is checked against these, instead of the JDK's trust store."}
      responses:
        "200":
          description: Saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlertDestination"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeAlertDestination
      summary: Remove a destination that no standing rule uses
      x-role: administrator
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Saved.
          content:
            application/json:
              schema: {type: object, required: [name], properties: {name: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/overview:
    get:
      operationId: showOverview
      summary: The standing queries behind the console's first page
      x-role: viewer
      responses:
        "200": {$ref: "#/components/responses/Overview"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: turnOverviewOn
      summary: Submit those of the overview's queries that do not stand
      description: They are the caller's, and the cluster chooses their thresholds again as the fleet changes. It is a 422 only if none stands afterwards.
      x-role: administrator
      parameters:
        - {name: customers, in: query, description: "The prefix list that labels customers. By default it is the one named customers, if there is one.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Overview"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: turnOverviewOff
      summary: Cancel the overview's queries
      x-role: administrator
      responses:
        "200": {$ref: "#/components/responses/Overview"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lists:
    get:
      operationId: listPrefixLists
      summary: The prefix lists, without their entries
      x-role: viewer
      responses:
        "200":
          description: The newest version of each, by name.
          content:
            application/json:
              schema:
                type: object
                required: [lists]
                properties: {lists: {type: array, items: {$ref: "#/components/schemas/PrefixList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lists/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$"}}
    get:
      operationId: showPrefixList
      summary: The newest version of a prefix list, with its entries
      x-role: viewer
      responses:
        "200": {$ref: "#/components/responses/PrefixList"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putPrefixList
      summary: Save a prefix list, or replace all entries of one's own
      description: The reply comes once the switches have the version. The same entries again make no new version. It is a 422 if the switches have no room, or if it would break a query, whose id the problem then has as id.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [entries]
              properties:
                entries: {type: object, maxProperties: 100000, additionalProperties: {type: string}}
                columns: {$ref: "#/components/schemas/Columns"}
            example: {entries: {203.0.112.0/22: acme, "2001:db8::/32": acme}, columns: {limit: {acme: 2 Gbps}}}
          text/csv:
            schema: {type: string, description: "A file as `highwater lists import` takes it, of up to 1,100,000 cells."}
      responses:
        "200": {$ref: "#/components/responses/PrefixList"}
        "201": {$ref: "#/components/responses/PrefixList"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removePrefixList
      summary: Remove a prefix list that no standing query uses
      x-role: operator
      responses:
        "200":
          description: Saved.
          content:
            application/json:
              schema: {type: object, required: [name], properties: {name: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lists/{name}/explain:
    post:
      operationId: explainPrefixList
      summary: What a PUT with this body would change, without saving it
      description: A list that differs is refused as the PUT would be if it is another's, is too large, or would break a query.
      x-role: operator
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {type: object}}, text/csv: {schema: {type: string}}}}
      responses:
        "200":
          description: The differences.
          content:
            application/json:
              schema:
                type: object
                required: [name, action, prefixes, labels, added, removed, relabelled, changed_values, examples]
                properties:
                  name: {type: string}
                  action: {enum: [add, replace, keep]}
                  prefixes: {type: integer}
                  labels: {type: integer}
                  column_names: {type: array, items: {type: string}}
                  added: {type: integer}
                  removed: {type: integer}
                  relabelled: {type: integer}
                  changed_values: {type: integer, description: In its columns.}
                  examples: {type: array, description: Up to five prefixes of each kind., items: {type: object, properties: {prefix: {type: string}, was: {type: [string, "null"]}, label: {type: [string, "null"]}}}}
                  unknown_labels: {type: array, items: {type: string}}
                  warnings: {type: array, items: {type: string}, description: The standing queries that filter on a label which would go.}
                  notes: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices:
    patch:
      operationId: nameDevices
      summary: Give switches names, or take them away with null
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [names]
              properties: {names: {type: object, additionalProperties: {type: [string, "null"]}}}
            example: {names: {"7": fra-edge-1}}
      responses:
        "200":
          description: How many switches have a name now.
          content:
            application/json:
              schema: {type: object, required: [named], properties: {named: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listDevices
      summary: Every enrolled switch
      x-role: viewer
      parameters:
        - {$ref: "#/components/parameters/OnlyDevices"}
        - {$ref: "#/components/parameters/SortDevices"}
        - {name: top, in: query, description: Only the first so many., schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Devices"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet:
    get:
      operationId: listDeviceColumns
      summary: Some fields of every enrolled switch, as an array for each field
      x-role: viewer
      parameters:
        - name: columns
          in: query
          description: Fields of a Device, repeated or separated by commas.
          schema:
            type: array
            items:
              enum: [name, connected, problem, clock_offset_ms, counters_peak, upstream_bits_per_second_peak,
                stats.bytes, stats.counters_needed, stats.report_bytes, stats.throttled]
      responses:
        "200":
          description: Each array follows the ids, with null where a switch lacks the field.
          content:
            application/json:
              schema:
                type: object
                required: [ids, columns]
                properties:
                  ids: {type: string}
                  columns: {type: object, additionalProperties: {type: array}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices/{ids}:
    parameters:
      - {name: ids, in: path, required: true, schema: {type: string, examples: ["7", "0-15,20"]}}
    get:
      operationId: showDevices
      summary: Some of the enrolled switches
      x-role: viewer
      parameters:
        - {$ref: "#/components/parameters/OnlyDevices"}
        - {$ref: "#/components/parameters/SortDevices"}
        - {name: top, in: query, description: Only the first so many., schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Devices"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: enrolDevices
      summary: Enrol switches
      x-role: administrator
      responses:
        "200": {$ref: "#/components/responses/Enrolled"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: retireDevices
      summary: Retire switches
      x-role: administrator
      responses:
        "200": {$ref: "#/components/responses/Enrolled"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/coordinators/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      operationId: putCoordinator
      summary: Add a coordinator without a vote, or change any one's addresses or whether it aggregates; a change of the voters, or the last aggregator's leaving, is a 409
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [log, peer, switches, api]
              properties:
                log: {type: string, description: "host:port"}
                peer: {type: string, description: "host:port"}
                switches: {type: string, description: "host:port"}
                api: {type: string, description: The base URL.}
                voter: {type: boolean, default: true}
                aggregator: {type: boolean, description: "Whether it takes and merges reports. If absent, a new member does, and another stays as it is."}
      responses:
        "200": {$ref: "#/components/responses/Coordinators"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeCoordinator
      summary: Remove a coordinator that has no vote, and revoke its certificates; without their signed revocations it is a 409
      x-role: administrator
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                revocations: {type: object, additionalProperties: {type: string}, description: "By serial number, the signature for each in `needed_for_removal` of the list of revocations."}
      responses:
        "200": {$ref: "#/components/responses/Coordinators"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/seal:
    post:
      operationId: sealCluster
      summary: Stop saving and publishing for good, so that a cluster with other voters can carry on
      x-role: administrator
      responses:
        "200":
          description: It is sealed.
          content:
            application/json:
              schema: {type: object, required: [cluster], properties: {cluster: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrade:
    get:
      operationId: showUpgrade
      summary: Which builds the nodes run, and the wire version that they write
      x-role: viewer
      responses:
        "200": {$ref: "#/components/responses/Upgrade"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Have all nodes write the newest wire version, for good. A 409 names those that lack it
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                without_absent_switches: {type: boolean, default: false, description: Go on although some switches are away. One that returns with an older build is refused.}
      responses:
        "200": {$ref: "#/components/responses/Upgrade"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/certificates:
    get:
      operationId: listCertificates
      summary: The certificates of this coordinator, and of the switches that are connected to it
      x-role: viewer
      responses:
        "200":
          description: Those in use.
          content:
            application/json:
              schema:
                type: object
                required: [certificates]
                properties:
                  certificates:
                    type: array
                    items:
                      type: object
                      required: [name, expires_at_ms, pem]
                      properties: {name: {type: string}, expires_at_ms: {type: integer}, pem: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: deliverCertificates
      summary: Hand renewed certificates to this coordinator and its switches, which check and save them
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [certificates], properties: {certificates: {type: array, items: {type: string, description: In PEM form.}}}}
      responses:
        "200":
          description: How many were for a node here.
          content:
            application/json:
              schema: {type: object, required: [delivered], properties: {delivered: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revocations:
    get:
      operationId: listRevocations
      summary: The revoked certificates
      x-role: viewer
      responses:
        "200": {$ref: "#/components/responses/Serials"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revocations/{serial}:
    put:
      operationId: revokeCertificate
      summary: Revoke a switch's or a coordinator's certificate, for good
      description: The reply lists only this certificate.
      x-role: administrator
      parameters:
        - {name: serial, in: path, required: true, description: In hexadecimal., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [signature]
              properties:
                signature: {type: string, description: "In Base64, the authority's SHA-256 signature of the text `highwater revoke SERIAL`. That number is in lower case, without leading zeros, and for a renewed certificate it is the first one's. The 400 for a wrong signature quotes the text."}
      responses:
        "200": {$ref: "#/components/responses/Serials"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/me:
    get:
      operationId: showCaller
      summary: The caller's token, and how much of its quota is used
      x-role: viewer
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/me/sign-out:
    post:
      operationId: signOut
      summary: End every console's sign-in with the caller's token, or as its person. The token stays valid
      x-role: viewer
      responses:
        "200":
          description: "`sign_outs` in the status has risen."
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: Every token, without its secret
      x-role: administrator
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: issueToken
      summary: Issue a token; its secret is shown this once
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [owner, role]
              properties:
                owner: {type: string, pattern: '^[\w.@+-]{1,64}$'}
                role: {$ref: "#/components/schemas/Role"}
                max_queries: {type: integer, default: 50}
                max_share: {type: number, default: 0.25}
                unlimited: {type: boolean, default: false}
                expires_in_seconds: {type: integer, default: 31536000}
                never_expires: {type: boolean, default: false}
      responses:
        "201": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{id}:
    delete:
      operationId: revokeToken
      summary: Revoke a token; its owner's queries stand
      x-role: administrator
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{id}/enable:
    post:
      operationId: enableToken
      summary: Enable a token that a forced start or a restore suspended
      x-role: administrator
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit:
    get:
      operationId: readAudit
      summary: Who changed what; by default the newest entries
      x-role: administrator
      parameters:
        - {name: after, in: query, description: A sequence number., schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 10000}}
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties: {entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup:
    get:
      operationId: takeBackup
      summary: The standing queries, tokens' hashes, enrolled switches and revocations
      x-role: administrator
      responses:
        "200":
          description: The backup.
          content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restore:
    post:
      operationId: restoreBackup
      summary: Load a backup into a cluster that has had no query; its tokens are suspended
      description: >-
        Queries are not assessed again. One that uses a list begins when the lists can have reached the switches. Ids
        of queries and alert rules jump ahead, so that none is reused. What this cluster has acknowledged stays, and
        wins over the backup. Its tokens stay valid unless the backup lists them as revoked; if that would leave no
        administrator, the reply is 409. A webhook's alerts that were firing are resolved with the first answers, and
        fire again if they still hold. A backup with encrypted secrets is a 400 until "highwater backup unlock" has
        decrypted them. The cluster refuses a change that would make its backup too large to restore. An earlier
        release's larger backup loads if the heap is 20 times the file's size, and is a 413 otherwise.
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
      responses:
        "200":
          description: The queries stand again under their old ids, from first_epoch.
          content:
            application/json:
              schema:
                type: object
                required: [queries, first_epoch]
                properties:
                  queries: {type: integer}
                  first_epoch: {type: integer}
                  series: {type: integer, description: "The series that the backup names. Their old points get 503 until its history is loaded."}
                  provisional: {type: boolean, description: "Only one clock has been heard. Until a switch or a second voter confirms it, nothing is published, changes to queries and lists get 503, and first epochs may still move."}
                  revoked_token: {type: string, description: "The caller's own token, if the backup revoked it."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup/history:
    get:
      operationId: takeHistoryPage
      summary: One page of all series, for a backup
      x-role: administrator
      parameters:
        - {name: after, in: query, description: "The next of the page before. Without it, the first page, which says which steps exist.", schema: {type: string}}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/HistoryPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restore/history:
    post:
      operationId: restoreHistoryPage
      summary: Load one page of a backup's series, after the backup itself
      description: Send the pages in order. Any may be sent again. The reply comes once most voters have the page in their files, and the page without a next ends the restore. A series that is not from this cluster's backup is a 409.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - {$ref: "#/components/schemas/HistoryPage"}
                - {type: object, required: [give_up], properties: {give_up: {const: true, description: Stop waiting for a history that is lost.}}}
      responses:
        "200":
          description: How many series and steps were taken.
          content:
            application/json:
              schema:
                type: object
                required: [series, steps]
                properties:
                  series: {type: integer}
                  steps: {type: integer}
                  refused: {type: integer, description: "Steps within their days that were not taken, since no known run has them."}
                  awaited: {type: integer, description: Series that the cluster still waits for.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: showStatus
      summary: The cluster as this coordinator sees it, with or without a majority
      x-role: viewer
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /sign-on:
    get:
      operationId: showSignOn
      summary: Whether people can sign on by OpenID Connect
      security: []
      responses:
        "200":
          description: By this coordinator's configuration.
          content: {application/json: {schema: {type: object, required: [offered], properties: {offered: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: finishSignOn
      summary: Exchange the provider's code for a token of the person's team
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Either device_code, or code with verifier and redirect_uri.
              properties:
                code: {type: string}
                verifier: {type: string}
                redirect_uri: {type: string}
                device_code: {type: string}
                team: {type: string, description: By default the first configured team that the person is in.}
      responses:
        "201":
          description: Signed on.
          content:
            application/json:
              schema:
                type: object
                required: [token, person, owner, expires_at_ms]
                properties: {token: {type: string}, person: {type: string}, owner: {type: string}, expires_at_ms: {type: integer}}
        "202":
          description: The person has yet to approve the device.
          content: {application/json: {schema: {type: object, properties: {slow_down: {type: boolean, description: Add 5 s to the interval.}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /sign-on/browser:
    post:
      operationId: beginSignOnInBrowser
      summary: Where to send a browser, which returns with a code and the same state
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [redirect_uri], properties: {redirect_uri: {type: string}}}}}
      responses:
        "200":
          description: Keep the state and the verifier.
          content:
            application/json:
              schema: {type: object, required: [url, state, verifier], properties: {url: {type: string}, state: {type: string}, verifier: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /sign-on/device:
    post:
      operationId: beginSignOnOnDevice
      summary: A page on which a person can approve a program that has no browser
      security: []
      responses:
        "200":
          description: Try to finish with the device_code at each interval.
          content:
            application/json:
              schema:
                type: object
                required: [url, user_code, device_code, interval_seconds]
                properties: {url: {type: string}, user_code: {type: string}, device_code: {type: string}, interval_seconds: {type: integer}}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: checkReady
      summary: 200 only when caught up and in touch with a majority; a 503 says what it waits for
      security: []
      responses:
        "200":
          description: Ready.
          content: {application/json: {schema: {type: object, properties: {ready: {const: true}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: scrapeMetrics
      summary: Metrics for Prometheus
      security: []
      responses:
        "200": {description: The metrics., content: {text/plain: {schema: {type: string}}}}
  /openapi.json:
    get:
      operationId: describeApi
      summary: This document
      security: []
      responses:
        "200": {description: This document., content: {application/json: {schema: {type: object}}}}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}

  parameters:
    OnlyDevices:
      name: only
      in: query
      description: Only the switches of which all these hold.
      schema: {type: array, items: {enum: [disconnected, problems, slow]}}
    SortDevices:
      name: sort
      in: query
      description: By rising id, or else the largest first.
      schema: {enum: [id, counters, uplink, traffic, clock], default: id}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A retry with the same token and key has the first attempt's outcome, and no effect.
      schema: {type: string, maxLength: 255}
    LastChange:
      name: Highwater-Last-Change
      in: header
      description: Start with 0. A 412 means that nothing was saved, and gives the number with which to ask again.
      schema: {type: integer, minimum: 0}
    Id: {name: id, in: path, required: true, schema: {type: string}}
    FromMs: {name: from_ms, in: query, required: true, description: Steps that begin at this Unix time or later., schema: {type: integer, minimum: 0}}
    ToMs: {name: to_ms, in: query, required: true, description: Steps that begin before this Unix time., schema: {type: integer, minimum: 0}}
    StepSeconds:
      name: step_seconds
      in: query
      description: A multiple of 60 for the last two days, of 300 for 40 days, and of 3600 before that. Steps begin at its multiples in Unix time.
      schema: {type: integer, minimum: 60, multipleOf: 60, default: 300}
    Top:
      name: top
      in: query
      description: Send only this many of each answer's keys, largest first, and add key_count.
      schema: {type: integer, minimum: 0}
    Key:
      name: key
      in: query
      description: >-
        Send only this key of each answer, if it is listed, and add key_count. Give its parts with commas,
        or its JSON array, which a label with a quote needs. One that the query could never list gets a 400.
      schema: {type: string, examples: ["203.0.113.0/24,53"]}
    Revision:
      name: revision
      in: query
      description: A number, or latest.
      schema: {type: string, pattern: "^([0-9]+|latest)$", default: "0"}

  requestBodies:
    RouteDecision:
      content:
        application/json:
          schema:
            type: object
            properties:
              version: {type: string, description: "The mitigation's, as it was read. If it has another by now, the reply is 409 and nothing is done, unless this very decision is in force."}
    Edit:
      required: true
      content:
        application/json:
          schema:
            type: object
            description: Each field is as in Query, and is replaced whole. Null removes it, or has a threshold or an epsilon chosen again.
            additionalProperties: false
            properties:
              name: {type: [string, "null"]}
              threshold: {oneOf: [{$ref: "#/components/schemas/Threshold"}, {type: "null"}]}
              epsilon: {type: [number, "null"]}
              delta: {type: [number, "null"]}
              filter: {type: [object, "null"]}
              limit: {type: [integer, "null"]}
    Query:
      required: true
      content:
        application/json:
          schema:
            oneOf:
              - {$ref: "#/components/schemas/Query"}
              - type: object
                required: [text]
                properties: {text: {type: string}, name: {type: string}}
        text/plain:
          schema: {type: string}
          example: SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%

  responses:
    Problem:
      description: An RFC 9457 problem document.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Token:
      description: The token.
      content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
    Devices:
      description: The counts are from before `only` and `top`.
      content:
        application/json:
          schema:
            type: object
            required: [enrolled, disconnected, devices]
            properties:
              enrolled: {type: integer}
              disconnected: {type: integer}
              devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    Overview:
      description: No panels if the overview is off.
      content:
        application/json:
          schema:
            type: object
            required: [panels]
            properties:
              panels:
                type: array
                items:
                  type: object
                  required: [panel]
                  properties:
                    panel: {enum: [bits, packets, destinations, sources, services, customers, entry_points]}
                    id: {type: string, description: Of its query.}
                    text: {type: string}
                    refused: {type: string, description: "In place of the id, in the reply to a PUT: why its query does not fit."}
    PrefixList:
      description: The list's newest version.
      content: {application/json: {schema: {$ref: "#/components/schemas/PrefixList"}}}
    Enrolled:
      description: All that are enrolled now.
      content:
        application/json:
          schema: {type: object, required: [enrolled], properties: {enrolled: {type: string}}}
    Coordinators:
      description: All that are members now.
      content:
        application/json:
          schema:
            type: object
            required: [coordinators]
            properties:
              coordinators: {type: array, items: {$ref: "#/components/schemas/Coordinator"}}
              certificate_unknown: {type: boolean, description: "After a removal: no certificate of that member was known, so none was revoked."}
    Upgrade:
      description: The nodes by their builds.
      content:
        application/json:
          schema:
            type: object
            required: [wire_version, newest_wire_version, builds, absent]
            properties:
              wire_version: {type: integer, description: What all nodes write.}
              newest_wire_version: {type: integer, description: The newest that any node speaks.}
              builds:
                type: array
                items:
                  type: object
                  properties: {version: {type: string}, wire_version: {type: integer}, coordinators: {type: array, items: {type: string}}, switches: {type: string}, standby_collectors: {type: string, description: The switches whose standby collectors run this build. Only an outdated build has it.}}
              absent:
                type: object
                description: The nodes that are away, or have yet to say what they run.
                properties: {coordinators: {type: array, items: {type: string}}, switches: {type: string}}
    Serials:
      description: All that are revoked now, in hexadecimal.
      content:
        application/json:
          schema:
            type: object
            required: [serials]
            properties:
              serials: {type: array, items: {type: string}}
              unsigned: {type: array, items: {type: string}, description: "Those that the authority has not signed. Coordinators refuse them, but switches are not told."}
              needed_for_removal: {type: object, additionalProperties: {type: array, items: {type: string}}, description: "By coordinator without a vote, the certificates that it has used."}

  schemas:
    FilterEdits:
      type: array
      description: The edits of the query's filter since the range began; absent if there are none. CSV then has their times in a last column, filter_edited.
      items:
        type: object
        required: [by_ms, former_text]
        properties:
          by_ms: {type: integer}
          former_text: {type: string, description: The query until then. Empty if only versions that are no longer on record may have had another filter. CSV leaves those out.}
    Incident:
      type: object
      description: A listing has only the required fields.
      required: [id, state, title, target, start, end, seconds, peak, vector, mitigated, route_states, missing_switches]
      properties:
        id: {type: string}
        state: {enum: [open, ended]}
        title: {type: string}
        target: {type: object, description: By field., additionalProperties: {type: string}}
        start: {type: string, format: date-time}
        end: {type: [string, "null"], format: date-time, description: "When it was last seen, without the hold-down."}
        seconds: {type: integer}
        peak: {$ref: "#/components/schemas/Rate"}
        vector: {type: string, description: "For a person, as in udp from port 123. Empty if unknown."}
        mitigated: {type: boolean, description: "For an open incident, whether a route is announced now. For an ended one, whether a route ever was."}
        route_states:
          type: array
          description: The states of its routes now, or for an ended incident from when it was last seen. It has refused if a rule that has routes got none for one of the incident's keys.
          items: {enum: [announced, unconfirmed, awaiting_approval, withdrawn, dry_run, refused]}
        missing_switches: {type: integer, description: "The most switches that one of its answers lacked. Its figures leave those out, so the true peak may be higher."}
        series:
          type: array
          description: The target's traffic, in each measure that showed it.
          items:
            type: object
            properties:
              start: {type: string, format: date-time}
              step_seconds: {type: integer}
              values: {type: array, description: "Each step's highest epoch; null if none listed the target.", items: {type: [number, "null"]}}
              peak: {$ref: "#/components/schemas/Rate"}
        breakdowns:
          type: object
          description: Any of protocols, source_ports, destination_ports, sources, destinations and entry_points.
          additionalProperties:
            type: object
            properties:
              at: {type: string, format: date-time, description: The epoch in which follow-ups saw the most traffic.}
              total: {type: number}
              unit: {type: string}
              listed_above: {type: number, description: Every key with more than this share of the total was listed.}
              missing_switches: {type: integer}
              rows: {type: array, items: {$ref: "#/components/schemas/Rate"}}
        follow_ups: {enum: [waiting, running, ended]}
        follow_up_trouble: {type: string}
        alerts:
          type: array
          items:
            type: object
            properties:
              rule: {type: string}
              query: {type: string}
              query_name: {type: string}
              destination: {type: string}
              key: {type: string}
              since: {type: string, format: date-time}
              resolved: {type: [string, "null"], format: date-time}
              indirect: {type: boolean, description: "Its key is not the target or a part of it, but passed its threshold because of the attack."}
        routes:
          type: array
          items:
            type: object
            properties:
              route: {type: string}
              state: {enum: [announced, unconfirmed, awaiting_approval, withdrawn, dry_run]}
              from: {type: string, format: date-time}
              until: {type: [string, "null"], format: date-time}
              decided_by: {type: string}
        truncated: {type: boolean, description: It had more alerts or routes than are kept.}
    Rate:
      type: object
      required: [value, lower, upper, unit, at]
      properties:
        value: {type: number}
        lower: {type: number}
        upper: {type: [number, "null"], description: "Null for a peak that counts only some keys or filtered traffic of the target, or that is a window's mean."}
        unit: {enum: [bps, pps, distinct]}
        at: {type: string, format: date-time, description: The start of its epoch.}
        key: {type: array, description: "This and the next two: in a breakdown.", items: {type: string}}
        text: {type: string}
        share: {type: number}
    Mitigation:
      type: object
      required: [id, key, state, version, since, rule, owner, query, destination, routes]
      properties:
        id: {type: string, description: The alert's incident field.}
        key: {type: string}
        state: {enum: [announced, unconfirmed, awaiting_approval, withdrawn, dry_run, refused, undelivered], description: "As mitigate last reported it. Announced routes are unconfirmed while it does not reply, or its speaker lacks them."}
        version: {type: string, description: "It changes with the state, the routes and the decision."}
        since: {type: string, format: date-time}
        rule: {type: string}
        owner: {type: string}
        query: {type: string}
        destination: {type: string}
        routes: {type: array, items: {type: string}}
        decision: {enum: [approved, withdrawn]}
        decided_by: {type: string}
        trouble: {type: string, description: "Why it was refused or awaits approval, or why delivery is stuck."}
    Alert:
      type: object
      description: Also what a webhook receives.
      required: [id, incident, state, kind, rule, owner, query, query_name, since, since_epoch, epoch, summary]
      properties:
        id: {type: string}
        incident: {type: string}
        state: {enum: [firing, resolved]}
        kind: {enum: [key, degraded, too_many_keys, folded, former_cluster], description: "Only a webhook gets the last two, and only as resolved. `former_cluster` ends every alert that came with another `cluster`."}
        cluster: {type: string, description: The id of the cluster that sends it.}
        folded: {type: integer, description: "For the kind `folded`: how many alerts it stands for."}
        rule: {type: string}
        owner: {type: string}
        query: {type: string}
        query_name: {type: string}
        since: {type: string, format: date-time}
        since_epoch: {type: integer}
        epoch: {type: integer}
        summary: {type: string}
        reason: {type: string, description: Unless it is about a key.}
        holding_down: {type: boolean, description: "Only in a listing: its condition has gone, and its hold-down is running."}
        early: {type: boolean, description: "An early notice raised it, so its figures are only what the epoch has had so far."}
        key: {type: object, description: By field., additionalProperties: {type: string}}
        estimate: {type: number, description: "This and the next three: for one epoch."}
        lower: {type: number}
        upper: {type: number}
        threshold: {type: number}
        rate: {type: number, description: "The estimate a second, unless it is a distinct count."}
        rate_unit: {enum: [bps, pps]}
        undelivered: {type: boolean, description: "In the list, if its destination has not accepted it."}
        no_route: {type: string, description: "In the list, why `highwater mitigate` gave it no route."}
    AlertDestination:
      type: object
      required: [name, kind]
      properties:
        name: {type: string}
        kind: {enum: [webhook, alertmanager, blackhole, flowspec]}
        has_bearer_token: {type: boolean}
        has_basic_password: {type: boolean}
        basic_user: {type: string, description: Shown only to an administrator.}
        secret_in_the_clear: {type: boolean, description: "Whether a secret goes to it over http:// beyond loopback. Shown only to an administrator."}
        ca_certificates: {type: string, description: Shown only to an administrator.}
        url: {type: string, description: "Shown only to an administrator, with REDACTED for everything after its host. A PUT of this same text keeps the URL."}
    AlertRule:
      type: object
      required:
        [id, query, destination, owner, state, on_keys, on_degraded, for_epochs, hold_down_epochs,
         next_epoch, firing]
      properties:
        id: {type: string}
        query: {type: string}
        destination: {type: string}
        owner: {type: string}
        state:
          enum: [standing, ending]
          description: Once it or its query is removed, a rule is listed until its alerts are resolved.
        on_keys: {type: boolean}
        on_degraded: {type: boolean}
        for_epochs: {type: integer, description: Answers in a row before an alert fires.}
        wait_epochs: {type: integer, description: "Only when a rule for routes is added: the same as for_epochs."}
        hold_down_epochs: {type: integer, description: Answers in a row before it is resolved.}
        next_epoch:
          type: integer
          description: Earlier epochs' alerts are queued or delivered. Saved once a minute while nothing changes.
        firing: {type: integer, description: How many of its alerts are firing.}
        paused: {type: boolean, description: Present while it raises no new key.}
        gets_early_notices: {type: boolean, description: "Whether it can fire before an epoch closes. Notices may not fit the budgets."}
        queued: {type: integer, description: How many of its alerts wait for its webhook to accept them.}
        unsafe: {type: string, description: "Why this rule of an earlier release, which announces routes, would be refused now."}
        trouble: {type: string, description: "Why delivery is stuck, if it is."}
    Query:
      type: object
      description: Admission chooses an epsilon that is left out, and a sum's threshold. Replies always have both. An empty key asks for a total.
      required: [key, measure]
      properties:
        name: {type: string}
        key: {type: array, items: {type: string, examples: [src_ip, dst_ip/24, dst_ip/24/56, dst_ip/16..32, dst_ip@customers, device, in_if, src_as, dst_as, out_if]}}
        measure:
          oneOf:
            - {enum: [bytes, packets]}
            - {type: object, required: [distinct], properties: {distinct: {type: array, items: {type: string}}}}
        filter:
          type: object
          patternProperties:
            "^(src|dst)_ip@": {type: array, items: {type: string}, description: Labels in the prefix list that is named after the @.}
          properties:
            src_ip: {type: array, items: {type: string}, description: "Prefixes, or one prefix list such as @customers."}
            dst_ip: {type: array, items: {type: string}, description: As src_ip.}
            src_port: {$ref: "#/components/schemas/Numbers"}
            dst_port: {$ref: "#/components/schemas/Numbers"}
            proto: {$ref: "#/components/schemas/Numbers"}
            device: {type: array, items: {type: [integer, array, string]}, description: "Ids, ranges of ids, or names."}
            in_if: {$ref: "#/components/schemas/Numbers"}
            src_as: {$ref: "#/components/schemas/Numbers"}
            dst_as: {$ref: "#/components/schemas/Numbers"}
            out_if: {$ref: "#/components/schemas/Numbers"}
            not: {type: object, description: "The same fields. Traffic that matches any of them is left out. Replies show negated numbers as the ranges that remain."}
            tcp_flags: {type: object, properties: {mask: {type: integer}, value: {type: integer}}}
        threshold: {$ref: "#/components/schemas/Threshold"}
        epsilon: {type: number, exclusiveMinimum: 0, exclusiveMaximum: 1}
        delta: {type: number, exclusiveMinimum: 0, exclusiveMaximum: 1, default: 0.000001}
        window_seconds: {type: integer, minimum: 5, maximum: 300, multipleOf: 5, default: 5, description: "The window slides: each epoch has an answer."}
        limit: {type: integer, minimum: 1, maximum: 1000, description: Keeps the keys with the largest estimates. Not with by_label.}
        early: {type: boolean, default: false, description: Asks for early notices. Only for a sum with an absolute threshold.}
        keep_days: {type: integer, minimum: 1, maximum: 400, description: "Keeps its series for so long, after a cancel too. Only for a sum without a window."}
    Numbers:
      type: array
      description: Numbers, or inclusive [low, high] ranges.
      items: {type: [integer, array]}
    Threshold:
      type: object
      description: Either absolute with an optional by_label and at_least, or share with an optional of.
      properties:
        absolute: {type: number, description: For the whole window.}
        by_label: {type: string, examples: [dst_ip@customers.limit], description: "A list's column, which gives each key its label's value, or absolute if it has none."}
        at_least: {type: number, exclusiveMinimum: 0, description: "Only with by_label: no key's own threshold is below this."}
        share: {type: number}
        of: {enum: [total, matched]}
    Forms:
      type: object
      required: [query, text]
      properties:
        query: {$ref: "#/components/schemas/Query"}
        text: {type: string}
        threshold: {$ref: "#/components/schemas/Threshold"}
        epsilon: {type: number}
    Envelope:
      type: object
      description: The matching traffic an epoch up to which answers are promised to be ok. It may grow, and never shrinks.
      required: [total, busiest_switch, unit]
      properties:
        total: {type: number}
        busiest_switch: {type: number}
        unit: {enum: [bytes, packets, pairs]}
        below_threshold: {type: boolean, description: "If true, the total is below the query's absolute threshold, so an answer that lists a key is ok only while there is spare capacity."}
        needs_full_window: {type: boolean, description: "If true, this share has enough of routers' samples only once its window is full, at ok_from_epoch."}
        covers_sampled_input: {type: boolean, description: "If false, matching traffic at a switch with sampled input is outside the envelope."}
        from_epoch: {type: integer, description: "The first epoch for which it holds. Not in the 201, which states the first envelope."}
    Cost:
      type: object
      description: What the query adds to each budget.
      additionalProperties: {type: integer}
    Offer:
      type: object
      description: Any one change is enough, and fits the caller's quota too. Each is absent if no value would fit.
      properties:
        epsilon: {type: number}
        with_epsilon: {$ref: "#/components/schemas/Forms"}
        with_device_filter: {$ref: "#/components/schemas/Forms"}
        threshold: {$ref: "#/components/schemas/Threshold"}
        with_threshold: {$ref: "#/components/schemas/Forms"}
    QuotaShare: {type: number, description: "Its largest part of any budget, which counts against a quota. 0 if there is no quota."}
    Warnings:
      type: array
      description: "Up to three sentences, each about a label in the filter that its list lacks. A listing of queries leaves them out."
      items: {type: string}
    OkFromEpoch:
      type: integer
      description: Only for a share that needs its full window. This version's answers before that epoch may be degraded.
    SavedEdit:
      type: object
      required: [id, version, from_epoch, name, query, text, envelope, cost]
      properties:
        id: {type: string}
        version: {type: integer}
        from_epoch: {type: integer, description: "Its first epoch. Of several versions with the same one, the newest is answered."}
        ok_from_epoch: {$ref: "#/components/schemas/OkFromEpoch"}
        name: {type: string}
        query: {$ref: "#/components/schemas/Query"}
        threshold: {$ref: "#/components/schemas/Threshold"}
        epsilon: {type: number}
        text: {type: string}
        envelope: {$ref: "#/components/schemas/Envelope"}
        cost: {$ref: "#/components/schemas/Cost"}
        quota_share: {$ref: "#/components/schemas/QuotaShare"}
        warnings: {$ref: "#/components/schemas/Warnings"}
    SavedQuery:
      type: object
      description: The 201 shows the first version, and other replies the newest.
      required: [id, first_epoch, version, from_epoch, name, owner, submitted_at_ms, query, text, envelope, cost]
      properties:
        version: {type: integer, description: "1, and one more with each edit."}
        from_epoch: {type: integer, description: This version's first epoch.}
        chosen: {type: array, items: {enum: [threshold, epsilon]}, description: "Not in the 201: what of the newest version admission chose."}
        overview: {type: boolean, description: Present if it feeds the overview.}
        ok_from_epoch: {$ref: "#/components/schemas/OkFromEpoch"}
        versions:
          type: array
          description: "Only when one query is asked for: up to 25 of the newest versions that are kept, oldest first."
          items:
            type: object
            required: [version, from_epoch, saved_at_ms, query, text]
            properties:
              version: {type: integer}
              from_epoch: {type: integer}
              original_from_epoch: {type: integer, description: "Of an edit from before a restore: the epoch from which the series counted it."}
              saved_at_ms: {type: integer}
              query: {$ref: "#/components/schemas/Query"}
              threshold: {$ref: "#/components/schemas/Threshold"}
              epsilon: {type: number}
              text: {type: string}
        quota_share: {$ref: "#/components/schemas/QuotaShare"}
        warnings: {$ref: "#/components/schemas/Warnings"}
        id: {type: string}
        first_epoch: {type: integer}
        name: {type: string}
        owner: {type: string}
        submitted_at_ms: {type: integer}
        query: {$ref: "#/components/schemas/Query"}
        threshold: {$ref: "#/components/schemas/Threshold"}
        epsilon: {type: number}
        text: {type: string}
        envelope: {$ref: "#/components/schemas/Envelope"}
        cost: {$ref: "#/components/schemas/Cost"}
        gives_early_notices: {type: boolean, description: "Whether it asks for them, or an alert rule has turned them on. Not in the 201."}
        first_name: {type: string, description: "Once it has been edited: the name that it was submitted with."}
        public_name: {type: string, description: "Its label in metrics: its name, or its id if it has none or another owner had it first. Not in the 201."}
        state: {enum: [standing, cancelled], description: "Not in the 201, which never changes."}
        traffic:
          type: object
          description: What matched a standing query in its last answer, in the envelope's unit.
          required: [epoch, total, busiest_switch, part_of_envelope, outside_envelope]
          properties:
            epoch: {type: integer}
            total: {type: integer}
            busiest_switch: {type: integer}
            part_of_envelope: {type: number, description: "In total or at the busiest switch, whichever is more."}
            outside_envelope: {type: boolean, description: "If so, answers are ok only while there is spare capacity."}
        last_epoch: {type: integer, description: Once cancelled.}
        cancelled_at_ms: {type: integer}
    Explanation:
      type: object
      required: [verdict, query, text, envelope, cost]
      properties:
        verdict: {enum: [fits, does_not_fit, over_quota]}
        quota_share: {$ref: "#/components/schemas/QuotaShare"}
        warnings: {$ref: "#/components/schemas/Warnings"}
        detail: {type: string}
        query: {$ref: "#/components/schemas/Query"}
        threshold: {$ref: "#/components/schemas/Threshold"}
        epsilon: {type: number}
        text: {type: string}
        envelope: {$ref: "#/components/schemas/Envelope"}
        cost: {$ref: "#/components/schemas/Cost"}
        budget: {type: string, description: The one that is short.}
        unit: {type: string}
        needed: {type: number}
        available: {type: number}
        kept_for_cheaper: {type: number, description: "Free beyond what is available, but only for cheaper queries."}
        offer: {$ref: "#/components/schemas/Offer"}
    Answer:
      type: object
      required: [query, epoch, revision, status, published_at_ms, contributors, missing, total, threshold, epsilon, delta, keys]
      properties:
        query: {type: string}
        epoch: {type: integer}
        revision: {type: integer}
        version: {type: integer, description: "Of the query. Answers that were stored before queries had versions lack it, and are of version 1."}
        status: {enum: [ok, degraded, no_data]}
        reason: {type: string, description: "Why it is degraded, or why it was published without the switches of other coordinators."}
        cluster: {type: string, description: "The id of the cluster that published it. Answers from a log of format 2 have none."}
        published_at_ms: {type: integer}
        late: {type: boolean}
        contributors: {type: string, examples: ["0-1711,1713-3999"]}
        missing: {type: string}
        window_start_epoch: {type: integer, description: "The first epoch that it covers. Answers that were stored before there were windows lack it and gaps."}
        gaps: {type: object, additionalProperties: {type: string}, description: "By epoch of the window, the contributors that do not count in it."}
        unlisted_upper: {type: number, description: "Only with a limit: no unlisted key's true value is above this."}
        left_out: {type: string, description: "Missing switches that did report, but had sampled none of the query's traffic. Absent if there are none."}
        sampled:
          type: string
          description: Contributors whose packet samples it rests on, or for a share whose lost packets its total may lack. The total and a share's threshold are then estimates.
        total: {type: [integer, "null"]}
        threshold: {type: number}
        epsilon: {type: number}
        delta: {type: number}
        traffic:
          type: object
          description: >-
            What matched the query at the contributors, in the unit of its envelope. For a distinct count, each switch
            estimates its different (key, item) pairs from a sample, and the total adds those up, so a pair counts once
            at each switch. The estimate has no bound. Where keys have thousands of items it is usually within 5%, but
            can be about 10% off. A switch whose duplicate filter is full counts repeats again.
          required: [total, busiest_switch]
          properties:
            total: {type: integer}
            busiest_switch: {type: integer}
            priced_total: {type: integer, description: "Only if a huge key's pairs shared reports: the smaller total that they cost as. The envelope grows by this."}
            priced_busiest_switch: {type: integer, description: The same at one switch.}
        lists:
          type: object
          description: The version of each prefix list that the answer is by. Absent if the query uses none.
          additionalProperties: {type: integer}
        key_count: {type: integer, description: "Only with top or key: how many keys the whole answer lists."}
        keys:
          type: array
          items:
            type: object
            required: [key, estimate, lower, upper]
            properties:
              key: {type: array, items: {type: [string, integer]}}
              estimate: {type: number}
              lower: {type: number}
              upper: {type: number}
              threshold: {type: number, description: "Only with by_label: the key's own."}
              part_upper: {type: number, description: "Only in a range, for a key that is wider than its longest length: no prefix of that length inside the key has more. It is absent where that is not known."}
              rank:
                type: array
                description: "Only with a limit: the best and the worst that its true rank can be, which is 1 plus the number of strictly larger keys. The worst is null if unlisted keys may be larger. Answers that were stored before there were ranks lack it."
                items: {type: [integer, "null"]}
    PrefixList:
      type: object
      required: [name, version, owner, saved_at_ms, first_epoch, prefixes, labels, bytes, queries]
      properties:
        name: {type: string}
        version: {type: integer, description: "1 for a new list, and one more at each change."}
        owner: {type: string}
        saved_at_ms: {type: integer}
        first_epoch: {type: integer, description: The first epoch whose answers are by this version.}
        pending: {type: boolean, description: "Never true in the reply to a PUT. A newer version is still being sent, and is shown once its first epoch is fixed."}
        sending_ms: {type: integer, description: "Only while pending: the time that is allowed for sending the newer version."}
        prefixes: {type: integer}
        labels: {type: integer}
        bytes: {type: integer, description: What each switch is sent.}
        queries: {type: array, items: {type: string}, description: The standing queries that use it.}
        entries: {type: object, additionalProperties: {type: string}, description: Only when one list is asked for.}
        column_names: {type: array, items: {type: string}}
        columns: {$ref: "#/components/schemas/Columns"}
        warnings: {type: array, items: {type: string}, description: "Only in the reply to a PUT: the standing queries that filter on a label which has gone."}
        unknown_labels: {type: array, items: {type: string}, description: "Only in the reply to a PUT: up to 20 labels whose values were left out, since no entry has them."}
        notes: {type: array, items: {type: string}, description: "Only in the reply to a PUT of CSV: why columns were left out, and labels that look alike."}
    Columns:
      type: object
      description: By column and label, a threshold. It is a number for a query's whole window, or a rate such as 2 Gbps.
      maxProperties: 16
      additionalProperties: {type: object, additionalProperties: {type: [number, string, "null"]}}
    Device:
      type: object
      required: [id, connected, counters_peak, upstream_bits_per_second_peak]
      properties:
        id: {type: integer}
        name: {type: string}
        connected: {type: boolean}
        slow: {type: boolean, description: It sealed each of the last two epochs over 500 ms late.}
        home: {type: [string, "null"], description: The coordinator that it reports to.}
        site: {type: string, description: "Its nearest site, as it last said. Only where aggregators are in several."}
        problem: {type: string, description: "Why it is not in the current answers, is only in revisions, or is slow."}
        implausible: {type: string, description: Why admission or tuning does not believe what it says of its traffic.}
        version: {type: [string, "null"], description: The build that it last ran.}
        source_delay_ms: {type: integer, description: How long after an epoch's close its live input lets it report.}
        clock_offset_ms: {type: integer}
        counters_peak: {type: integer}
        upstream_bits_per_second_peak: {type: integer}
        upstream_bytes_total: {type: integer}
        spooled_bytes: {type: integer, description: Reports that it keeps on disk until their epochs are finalized.}
        stats:
          type: object
          description: Of its last sealed epoch.
          properties:
            epoch: {type: integer}
            plan_version: {type: integer}
            records: {type: integer}
            packets: {type: integer}
            bytes: {type: integer}
            counters_peak: {type: integer}
            counters_needed: {type: integer}
            report_bytes: {type: integer}
            sampled_pairs: {type: integer}
            throttled: {type: integer}
            sampling_rate: {type: integer}
            buffered_bytes: {type: integer, description: Flow records that wait for the export delay.}
            buffer_limit_bytes: {type: integer}
        events:
          type: object
          description: Its drops, retries and stalls since it started. Those at 0 are left out.
          additionalProperties: {type: integer}
    Coordinator:
      type: object
      required: [name, log, peer, switches, api, voter, aggregator]
      properties:
        name: {type: string}
        site: {type: string, description: "As its own configuration last said, or \"default\"."}
        log: {type: string}
        peer: {type: string}
        switches: {type: string}
        api: {type: string}
        voter: {type: boolean}
        aggregator: {type: boolean}
        leader: {type: boolean, description: This and what follows are only in the status.}
        reachable: {type: boolean}
        in_log: {type: [boolean, "null"], description: Whether its copy of the log is current. Null if it is unreachable.}
        disk_room: {enum: [ample, no_new_queries, no_revisions, no_answers, null], description: What its own disk has room for.}
        clock_offset_ms: {type: [integer, "null"]}
        home_to_switches: {type: integer}
        version: {type: [string, "null"]}
    Site:
      type: object
      required: [name, coordinators, switch_ids, switches, connected, homed_elsewhere, missing, round_trips_ms]
      properties:
        name: {type: string}
        coordinators: {type: array, items: {type: string}}
        switch_ids: {type: string, description: "The switches whose nearest site it is, such as 0-15,20."}
        switches: {type: integer}
        connected: {type: integer}
        homed_elsewhere: {type: integer, description: Those that report to a coordinator in another site.}
        missing: {type: [integer, "null"], description: Those that a current answer lacks. Null while this coordinator is not ready.}
        round_trips_ms: {type: object, description: "By other site, between their coordinators.", additionalProperties: {type: integer}}
    Status:
      type: object
      required: [name, ready, waiting_for, leader, time_ms, epoch, switches, coordinators, capacity]
      properties:
        version: {type: string, description: This coordinator's build.}
        wire_version: {type: integer, description: What all nodes write.}
        name: {type: string}
        ready: {type: boolean}
        cluster: {type: [string, "null"]}
        waiting_for: {type: [string, "null"]}
        leader: {type: [string, "null"]}
        time_ms: {type: integer, description: What the voters' and the switches' clocks have both passed.}
        clock_disagreement_ms: {type: integer, description: How far most voters' clocks are ahead of most switches'. It is 0 while they agree.}
        sign_outs: {type: integer, description: "How often the caller has signed out of the console."}
        unsigned_revocations: {type: integer, description: "How many revocations lack the authority's signature, and so reach no switch."}
        awaits_switch_clocks: {type: boolean, description: Whether answers wait for most switches to confirm the time.}
        epoch: {type: integer}
        disk_room: {enum: [ample, no_new_queries, no_revisions, no_answers], description: What most voters' disks have room for.}
        oldest_epoch: {type: integer}
        history:
          type: object
          description: This coordinator has every step of every series when both counts of files are 0.
          properties: {bytes: {type: integer}, unchecked_files: {type: integer}, lacking_files: {type: integer}}
        troubles: {type: array, items: {type: string}, description: "A sentence for each work that keeps failing, and each fault of the series, at any coordinator in reach, and for clocks that keep a new cluster from beginning."}
        first_revisable_epoch: {type: integer, description: Earlier epochs get no more revisions.}
        newest_published_epoch: {type: [integer, "null"]}
        unpublished_epochs: {type: integer, description: Closed epochs since the oldest that lacks an answer.}
        plan_version: {type: integer}
        standing_queries: {type: integer}
        firing_alerts: {type: integer}
        rules_without_early_notices: {type: integer, description: Standing rules on keys that fire only on answers.}
        switches:
          type: object
          properties:
            ids: {type: string}
            enrolled: {type: integer}
            connected: {type: integer}
            slow: {type: string, description: Connected switches that sealed each of the last two epochs over 500 ms late.}
            declining: {type: string, description: Connected switches whose input had a gap in their last epoch.}
            implausible:
              type: object
              description: By switch id, why admission or tuning does not believe all that the switch says of its traffic.
              additionalProperties: {type: string}
        answers:
          type: object
          description: >-
            Of each standing query's current answer: the newest one that has had time for its revisions.
            Absent while the coordinator is not ready.
          properties:
            ok: {type: integer}
            degraded: {type: integer}
            no_data: {type: integer}
            missing: {type: string, description: Switches that any of them lacks.}
            incomplete: {type: array, items: {type: string}, description: The first 20 queries that lack a switch.}
            late: {type: string, description: Switches that came only in a revision though their input was on time.}
            delayed_by_exports: {type: string, description: Switches that came only in a revision since they wait for exports.}
            trailing:
              type: array
              description: The current answers of the queries whose newest may lack late switches. Any other query's is its newest.
              items:
                type: object
                properties: {epoch: {type: integer}, revision: {type: integer}, queries: {type: array, items: {type: string}}}
            not_ok:
              type: array
              description: The first 20 that are not ok.
              items:
                type: object
                properties: {query: {type: string}, status: {type: string}, reason: {type: [string, "null"]}}
        coordinators: {type: array, items: {$ref: "#/components/schemas/Coordinator"}}
        sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
        capacity:
          type: object
          properties:
            epoch: {type: [integer, "null"]}
            queries: {type: integer}
            measurements: {type: integer}
            budgets:
              type: array
              items:
                type: object
                properties:
                  budget: {type: string}
                  unit: {type: string}
                  limit: {type: integer}
                  reserved: {type: integer}
                  measured: {type: [integer, "null"]}
                  device: {type: [integer, "null"], description: The fullest switch.}
    Role: {enum: [viewer, operator, administrator]}
    Token:
      type: object
      required: [id, owner, role, unlimited, created_at_ms]
      properties:
        id: {type: string}
        token: {type: string, description: "The secret, only when it is issued."}
        owner: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        unlimited: {type: boolean}
        max_queries: {type: integer}
        max_share: {type: number}
        created_at_ms: {type: integer}
        expires_at_ms: {type: integer}
        revoked_at_ms: {type: integer}
        person: {type: string, description: "The name of who signed on, which need not be unique. The owner is then their team."}
        person_id: {type: string, description: "Their provider's issuer, a space, and their subject there."}
        suspended: {type: boolean}
        usage:
          type: object
          description: Only in /v1/me.
          properties: {queries: {type: integer}, share: {type: number}}
    AuditEntry:
      type: object
      required: [sequence, time_ms, owner, token_id, address, action, subject, outcome]
      properties:
        sequence: {type: integer}
        time_ms: {type: integer}
        owner: {type: string}
        person: {type: string}
        person_id: {type: string}
        token_id: {type: string}
        address: {type: string}
        action: {type: string}
        subject: {type: string}
        outcome: {type: string}
    HistoryPage:
      type: object
      required: [sha256, data]
      properties:
        series: {type: integer}
        steps: {type: integer}
        lacking: {type: integer, description: "Steps that belong on this page, and that the coordinator does not have. On the first, the series that a restore has yet to load."}
        next: {type: [string, "null"], description: Null on the last page.}
        sha256: {type: string}
        data: {type: string}
    Backup:
      type: object
      required: [sha256, data]
      properties:
        taken_at_ms: {type: integer}
        queries: {type: integer}
        sha256: {type: string}
        data: {type: string, contentEncoding: base64}
    Problem:
      type: object
      required: [type, title, status, code, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code:
          enum: [malformed, unauthenticated, forbidden, over_quota, not_found, method_not_allowed, conflict, gone,
                 superseded, too_large, other_cluster, does_not_fit, rate_limited, too_many_streams, internal, unavailable, overloaded]
        detail: {type: string}
        field: {type: string, description: "In a 400: the one at fault."}
        line: {type: integer, description: "This and the next four: for a mistake in query text."}
        column: {type: integer}
        length: {type: integer}
        mistake: {type: string}
        suggestion: {type: string}
        oldest_epoch: {type: integer, description: In a 410.}
        oldest_ms: {type: integer, description: In a 410 for a series.}
        id: {type: string, description: "In a 422 for a prefix list: a query that it would break."}
        cluster: {type: string, description: "In a 421: this coordinator's."}
        last_change: {type: integer, description: "In a 412: the Highwater-Last-Change with which to ask again."}
        quota_share: {$ref: "#/components/schemas/QuotaShare"}
        warnings: {$ref: "#/components/schemas/Warnings"}
        budget: {type: string, description: "This and what follows: in a 422. A query that is over_quota has those from offer on."}
        unit: {type: string}
        needed: {type: number}
        available: {type: number}
        kept_for_cheaper: {type: number, description: "Free beyond what is available, but only for cheaper queries."}
        offer: {$ref: "#/components/schemas/Offer"}
        query: {$ref: "#/components/schemas/Query"}
        threshold: {$ref: "#/components/schemas/Threshold"}
        epsilon: {type: number}
        text: {type: string}
        envelope: {$ref: "#/components/schemas/Envelope"}
        cost: {$ref: "#/components/schemas/Cost"}
