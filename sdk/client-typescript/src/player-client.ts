import { create, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import {
  ClientFrameSchema,
  Disconnect_Code,
  Outcome,
  type Disconnect,
  type GameMessage,
  type NearbyPlayer,
  type HelloSchema,
  Feature,
  type ServerFrame,
  type Welcome,
} from "./generated/wildhearth/player_pb.js";
import type { ViewAction } from "./actions.js";
import { CachedView } from "./cached-view.js";
import type { ChunkStorage } from "./chunk-cache.js";
import { EditWindow, type EditResult } from "./edit-window.js";
import { FrameDecoder } from "./frame-decoder.js";
import { decodePackedDelta } from "./packed-changes.js";
import { EntityView } from "./entity-view.js";
import { PlayerPath } from "./player-path.js";
import { PredictedView } from "./predicted-view.js";
import { QueryWindow, type QueryResult } from "./query-window.js";
import { RequestPacer } from "./request-pacer.js";
import { GatewayList, Standby, type ConnectToAddress } from "./redirects.js";
import { computeDistance, isSamePosition, SpeedLimit } from "./speed-limit.js";
import type { Connection, ConnectionHandler } from "./transport.js";
import { copyPosition, WorldView, type Position } from "./world-view.js";

/** Servers count a complete outage as only this long, so a higher age could be exceeded. */
const MAX_EDIT_AGE_MILLIS = 4 * 60 * 60 * 1000;

export interface ClientOptions {
  /** Opens a connection. Successive values of `attemptIndex` should select different gateways. */
  connect: (attemptIndex: number, handler: ConnectionHandler) => Connection;
  /** With this, such as `connectGateway`, the client learns all gateways and follows redirects. */
  connectTo?: ConnectToAddress;
  /** Called before every login, so tokens may be short-lived. */
  fetchToken: () => Promise<string>;
  viewRadiusChunks: number;
  /** Keeps chunks across sessions, such as an `IndexedDbStorage`. */
  chunkStorage?: ChunkStorage;
  /** If set, an edit expires unless it runs within this time of the view from which it was submitted. */
  maxEditAgeMillis?: number;
  /** Whether to receive the entities near the player, in `entityView`. */
  showsEntities?: boolean;
  /** Called after the client's state or view has changed. */
  onChange?: () => void;
  /** Receives each frame after the views have applied it. */
  onFrame?: (frame: ServerFrame) => void;
  onGameMessage?: (message: GameMessage) => void;
}

const PROTOCOL_VERSION = 1;
const FEATURES: Feature[] = [
  Feature.TOKEN_RENEWAL,
  Feature.QUERIES,
  Feature.MESSAGES,
  Feature.APPEARANCE,
  Feature.CONTENT,
  Feature.PACKED_DELTAS,
  Feature.VIEW_RADIUS,
  Feature.PRECONDITIONS,
  Feature.PREDICTION,
  Feature.PART_STATUSES,
  Feature.EDIT_ORIGINS,
  Feature.LOGIN_QUEUE,
  Feature.CREDITS,
];
const TICK_MILLIS = 1000;
const PACING_INTERVAL_MILLIS = 20;
const MAX_CONTAINERS_PER_FRAME = 32;
const MAX_POSE_STATE_BYTES = 32;
const MAX_ENTITY_CONTAINERS = 8;
const MAX_SILENT_TICKS = 5;
/** After this silence, a client that expects a prompt reply tries to reach another gateway. */
const MAX_BUSY_SILENT_TICKS = 2;
/** TCP, TLS and WebSocket take three round trips, and a browser reports only the last. */
const MAX_HANDSHAKE_TICKS = 10;
/** Three times the longest interval between a gateway's reports of the queue position. */
const MAX_SILENT_QUEUE_TICKS = 15;
/** The waiting players of a failed gateway return in their order, at 333 a second, behind those who resume. */
const RECONNECT_DELAY_MILLIS_PER_POSITION = 3;
const MAX_QUEUE_RECONNECT_DELAY_MILLIS = 60_000;
/** Any limit enables fragments, which keep the fields of a large frame together. */
const DEFAULT_FRAME_BYTES = 65_535;
const SLOW_LINK_FRAME_BYTES = 8192;
const TOKEN_RETRY_MILLIS = 10_000;
const MIN_BACKOFF_MILLIS = 100;
const MAX_BACKOFF_MILLIS = 3000;

/** A client of docs/protocol.md. It reconnects until it is closed, and each submitted edit runs at most once. */
export class PlayerClient {
  readonly view = new WorldView();
  /** What to show: `view` with the player's edits that it does not include yet. */
  readonly predictedView = new PredictedView(this.view);
  /** Empty unless `showsEntities` is set. */
  readonly entityView = new EntityView();
  /** The number of the move to `position`. `predictedView.lastMoveReply` refers to it. */
  moveNumber = 0n;
  state: "connecting" | "connected" | "closed" = "connecting";
  /** While the login waits in a gateway's queue, its position there, from 1. `onChange` reports each update. */
  queuePosition?: number;
  closeReason = "";
  /** Set if a gateway has closed the client, as for a kick or ban. */
  closeCause?: Disconnect;
  readonly nearbyPlayers = new Map<bigint, NearbyPlayer>();
  /** The player's custom data whose keys start with `client/`, such as trade offers. */
  readonly playerData = this.view.playerData;
  playerId?: bigint;
  /** A copy, which each move, correction and login replaces. Changing it moves nobody. */
  position?: Position;

  private currentPosition?: Position;
  private clientId = (crypto.getRandomValues(new BigUint64Array(1))[0] ?? 0n) >> 1n;
  private readonly edits = new EditWindow();
  private readonly queries = new QueryWindow();
  /** The index of the last waypoint to which this connection has moved the gateway, or -1. */
  private passedIndex = -1;
  /** The index of the waypoint toward which this connection sent its last move, or -1. */
  private destinationIndex = -1;
  private pacer = new RequestPacer();
  private pacingTimer?: ReturnType<typeof setTimeout>;
  private pose?: { yaw: number; pitch: number; state: Uint8Array };
  private isPoseSent = false;
  private readonly containerEntityIds = new Set<bigint>();
  private areEntityContainersSent = true;
  private unsentCloses: Position[] = [];
  private readonly tickTimer: ReturnType<typeof setInterval>;
  private reconnectTimer?: ReturnType<typeof setTimeout>;
  private connection?: Connection;
  private cursor?: Uint8Array;
  private readonly gateways: GatewayList;
  private standby?: Standby;
  /** A connection that only shows whether another gateway is reachable. */
  private probe?: Connection;
  private wasLoginRedirected = false;
  private backoffMillis = MIN_BACKOFF_MILLIS;
  private silentTickCount = 0;
  /** Until the next welcome, a login then has twice the time, because a busy cluster may need up to 10 s for one. */
  private hasLoginTimedOut = false;
  private isHandshaking = false;
  /** Lowered after a timeout: a WebSocket reports only whole messages, so a large one on a slow link looks like silence. */
  private maxFrameBytes = DEFAULT_FRAME_BYTES;
  private connectionCount = 0;
  private needsResend = false;
  /** Behind `position` while earlier edits wait, because each is sent from the position at which it was made. */
  private gatewayPosition?: Position;
  private readonly path = new PlayerPath();
  private unacknowledgedCorrectionNumber = 0n;
  private speedLimit?: SpeedLimit;
  private sentMoveNumber = 0n;
  /** Containers to open once the gateway has reached `position`. */
  private unsentOpens: Position[] = [];
  private readonly cachedView?: CachedView;
  private viewRadiusChunks: number;
  private sentRadiusChunks = 0;
  private canChangeRadius = false;

  constructor(private readonly options: ClientOptions) {
    validateRadius(options.viewRadiusChunks);
    const { maxEditAgeMillis = 0 } = options;
    if (!(maxEditAgeMillis >= 0 && maxEditAgeMillis <= Number.MAX_SAFE_INTEGER))
      throw new RangeError(`maxEditAgeMillis must be from 0 to 2^53-1: maxEditAgeMillis=${maxEditAgeMillis}`);
    this.tickTimer = setInterval(() => this.runTick(), TICK_MILLIS);
    this.gateways = new GatewayList(options.connect, options.connectTo);
    this.viewRadiusChunks = options.viewRadiusChunks;
    this.cachedView =
      options.chunkStorage &&
      new CachedView(options.chunkStorage, (cachedChunks) => this.sendIfConnected({ cachedChunks }));
    this.startLogin();
  }

  /** A built-in action is predicted at once, and rejected if the blocks that it acts on are no longer as shown. */
  submitEdit(action: ViewAction): Promise<EditResult> {
    const intent = action.describeIntent?.(this.predictedView);
    const predicted = this.predictedView.addEdit(intent?.prediction ?? {});
    const expectedBlocks = action.expectedBlocks ?? intent?.expectedBlocks;
    const payload = intent?.payload ?? action.payload;
    const origin = this.currentPosition && this.path.createWaypoint(this.currentPosition);
    const { editCount } = this.edits;
    const result = this.edits.addEdit({ ...action, payload, expectedBlocks }, origin, (number) =>
      predicted.markSent(number),
    );
    // The next edit's expectations must not come from a refused one.
    if (this.edits.editCount === editCount) this.predictedView.removeEdit(predicted);
    void result.then(({ status }) => {
      if (status === "saved") return;
      this.predictedView.removeEdit(predicted);
      invokeCallback(this.options.onChange);
    });
    if (this.state === "closed") this.edits.abandonEdits(this.closeReason);
    this.sendRequests();
    return result;
  }

  /** Runs a plug-in's read-only query, after earlier moves. */
  sendQuery(queryId: number, payload: Uint8Array): Promise<QueryResult> {
    const origin = this.currentPosition && this.path.createWaypoint(this.currentPosition);
    const result = this.queries.addQuery(queryId, payload, origin);
    if (this.state === "closed") this.queries.abandonQueries(this.closeReason);
    this.sendRequests();
    return result;
  }

  /** Sets what nearby players are shown. Angles are in 65,536ths of a turn. */
  setPose(yaw: number, pitch: number, state = new Uint8Array()): void {
    if (state.length > MAX_POSE_STATE_BYTES)
      throw new RangeError(`state is too large: sizeBytes=${state.length} limit=${MAX_POSE_STATE_BYTES}`);
    this.pose = { yaw: yaw & 0xffff, pitch: pitch & 0xffff, state: new Uint8Array(state) };
    this.isPoseSent = false;
    this.sendRequests();
  }

  /** Moves to the block in the world that is nearest to the given position. */
  moveTo(position: Position): void {
    this.currentPosition = this.view.clampPosition(position);
    this.position = copyPosition(this.currentPosition);
    this.path.recordMove(this.currentPosition);
    this.moveNumber++;
    this.sendRequests();
  }

  setViewRadius(radiusChunks: number): void {
    validateRadius(radiusChunks);
    this.viewRadiusChunks = radiusChunks;
    this.sendRequests();
  }

  openContainer(position: Position): void {
    this.view.addContainer(position);
    if (this.view.isInsideWorld(position)) this.unsentOpens.push(copyPosition(position));
    this.sendRequests();
  }

  closeContainer(position: Position): void {
    this.view.removeContainer(position);
    this.unsentOpens = this.unsentOpens.filter((other) => !isSamePosition(other, position));
    if (this.view.isInsideWorld(position)) this.unsentCloses.push(copyPosition(position));
    this.sendRequests();
  }

  /** Subscribes to an entity's container, across crossings and reconnections. See `entityView.containers`. */
  openEntityContainer(entityId: bigint): void {
    if (!this.options.showsEntities) throw new Error(`showsEntities is not set: entityId=${String(entityId)}`);
    if (this.containerEntityIds.has(entityId)) return;
    if (this.containerEntityIds.size === MAX_ENTITY_CONTAINERS)
      throw new RangeError(`too many containers of entities are open: limit=${MAX_ENTITY_CONTAINERS}`);
    if (entityId !== BigInt.asUintN(64, entityId))
      throw new RangeError(`entityId is out of range: entityId=${String(entityId)}`);
    this.containerEntityIds.add(entityId);
    this.areEntityContainersSent = false;
    this.sendRequests();
  }

  closeEntityContainer(entityId: bigint): void {
    if (this.containerEntityIds.delete(entityId)) this.areEntityContainersSent = false;
    this.entityView.retainContainers(this.containerEntityIds);
    this.sendRequests();
  }

  close(reason = ""): void {
    if (this.state === "closed") return;
    this.state = "closed";
    this.closeReason = reason;
    clearInterval(this.tickTimer);
    clearTimeout(this.reconnectTimer);
    this.closeConnections();
    this.cachedView?.close();
    this.edits.abandonEdits(reason);
    this.queries.abandonQueries(reason);
    invokeCallback(this.options.onChange);
  }

  /** Repeats a token request that does not settle, and uses the first token that arrives. */
  private startLogin(address?: string): void {
    const { connectionCount } = this;
    const needsToken = () => this.state !== "closed" && this.connectionCount === connectionCount;
    this.reconnectTimer = setTimeout(() => this.startLogin(address), TOKEN_RETRY_MILLIS);
    new Promise<string>((resolve) => resolve(this.options.fetchToken()))
      .then((token) => {
        if (needsToken()) this.openConnection(token, address);
      })
      .catch(() => {
        if (needsToken()) this.scheduleReconnect();
      });
  }

  private openConnection(token: string, address?: string): void {
    clearTimeout(this.reconnectTimer);
    this.silentTickCount = 0;
    this.isHandshaking = true;
    this.connection = this.gateways.connectToNext(this.createHandler(token), address);
    this.connectionCount++;
  }

  private closeConnections(): void {
    this.standby?.cancel();
    this.probe?.close();
    this.connection?.close();
    this.standby = this.probe = this.connection = this.queuePosition = undefined;
    this.cachedView?.endConnection();
  }

  /** The current connection serves the player until the target is ready, and stays in use if the move fails. */
  private async startMove(address: string, connectTo: ConnectToAddress): Promise<void> {
    const source = this.connection;
    const token = await this.options.fetchToken();
    if (!source || this.connection !== source) return;
    this.standby?.cancel();
    this.standby = new Standby(address, connectTo, {
      createHello: () => this.createHello(token, { position: this.currentPosition }),
      onReady: (connection) => {
        this.standby = undefined;
        this.closeConnections();
        this.connection = connection;
        this.state = "connecting";
        this.sendHello(token);
        return this.createHandler(token);
      },
    });
  }

  private createHandler(token: string): ConnectionHandler {
    const decoder = new FrameDecoder();
    return {
      onOpen: () => this.sendHello(token),
      onFrame: (bytes) => {
        try {
          const frame = decoder.decodeMessage(bytes);
          if (frame) this.applyFrame(frame);
          else this.silentTickCount = 0;
        } catch (error) {
          this.close(`invalid frame: cause=${String(error)}`);
        }
        invokeCallback(this.options.onChange);
      },
      onClose: () => this.recoverFromLoss(),
    };
  }

  private sendHello(token: string): void {
    this.silentTickCount = 0;
    this.isHandshaking = false;
    const resume = this.playerId !== undefined;
    // An abandoned first Hello may still arrive, and must not be mistaken for this client's current login.
    if (!resume) this.clientId++;
    this.sentRadiusChunks = this.viewRadiusChunks;
    const gatewayAddress = (this.options.connectTo && this.connection?.address) ?? "";
    this.sendFrame({
      hello: {
        ...this.createHello(token, this.edits.selectLoginPositions(this.path.teleportNumber, this.currentPosition)),
        gatewayAddress,
        acceptsLoginRedirect: gatewayAddress !== "" && !resume && !this.wasLoginRedirected,
      },
    });
  }

  private createHello(
    token: string,
    positions: ReturnType<EditWindow["selectLoginPositions"]>,
  ): MessageInitShape<typeof HelloSchema> {
    return {
      protocolVersion: PROTOCOL_VERSION,
      features: [
        ...FEATURES,
        ...(this.options.maxEditAgeMillis ? [Feature.VIEW_STAMPS] : []),
        ...(this.cachedView ? [Feature.CHUNK_CACHE] : []),
        ...(this.options.showsEntities ? [Feature.ENTITIES] : []),
      ],
      token,
      clientId: this.clientId,
      resume: this.playerId !== undefined,
      cursor: this.cursor,
      maxFrameBytes: this.maxFrameBytes,
      viewRadiusChunks: this.viewRadiusChunks,
      knownChunks: this.view.listChunkVersions(),
      teleportNumber: this.path.teleportNumber,
      ...positions,
    };
  }

  /** The wait may have outlasted the first hello's token. */
  private async repeatHello(): Promise<void> {
    const { connection } = this;
    this.queuePosition = undefined;
    this.silentTickCount = 0;
    const token = await this.options.fetchToken();
    if (this.connection === connection) this.sendHello(token);
  }

  private applyLoginFields(frame: ServerFrame): void {
    const addresses = frame.gatewayAddresses?.addresses ?? frame.welcome?.gatewayAddresses;
    if (addresses) this.gateways.updateAddresses(addresses, this.connection?.address);
    // The login's timeout handles a token that does not arrive.
    if (frame.isReady && (this.queuePosition ?? frame.queuePosition)) this.repeatHello().catch(() => undefined);
    else if (frame.queuePosition && this.state === "connecting") {
      this.silentTickCount = 0;
      if (this.gateways.acceptQueuePosition(frame.queuePosition)) this.queuePosition = frame.queuePosition;
      else this.scheduleReconnect();
    }
  }

  private applyFrame(frame: ServerFrame): void {
    this.applyLoginFields(frame);
    frame.chunkDeltas.push(...frame.packedChunkDeltas.splice(0).map(decodePackedDelta));
    this.cachedView?.applyFrame(frame);
    if (frame.welcome) {
      this.hasLoginTimedOut = false;
      this.applyWelcome(frame.welcome);
    }
    this.applyPositions(frame);
    // Until the welcome, the count is the login's timeout.
    if (this.state === "connected") this.silentTickCount = 0;
    this.view.applyFrame(frame);
    this.predictedView.applyFrame(frame);
    this.entityView.applyFrame(frame);
    this.entityView.retainContainers(this.containerEntityIds);
    if (frame.stampUnixMillis && this.options.maxEditAgeMillis)
      this.edits.setDeadline(
        frame.stampUnixMillis + BigInt(Math.round(Math.min(this.options.maxEditAgeMillis, MAX_EDIT_AGE_MILLIS))),
      );
    for (const reply of frame.editReplies) {
      this.needsResend ||= reply.outcome === Outcome.RETRY;
      this.edits.applyReply(reply);
    }
    if (frame.editCredit) this.edits.applyCredit(frame.editCredit);
    for (const reply of frame.queryReplies) this.queries.applyReply(reply);
    if (frame.pong) this.pacer.recordPong();
    if (frame.needsToken) this.renewToken().catch(() => undefined);
    this.applyPlayers(frame);
    invokeCallback(() => this.options.onFrame?.(frame));
    for (const message of frame.gameMessages) invokeCallback(() => this.options.onGameMessage?.(message));
    if (frame.cursor.length > 0) this.cursor = frame.cursor;
    if (frame.redirectAddress && this.options.connectTo)
      this.startMove(frame.redirectAddress, this.options.connectTo).catch(() => undefined);
    if (frame.disconnect && this.state !== "closed") this.applyDisconnect(frame.disconnect);
    this.sendRequests();
  }

  private applyPositions(frame: ServerFrame): void {
    if (frame.content) this.path.hasMovementCheck = frame.content.hasMovementCheck;
    if (frame.correctedPosition) {
      this.currentPosition = this.gatewayPosition = copyPosition(frame.correctedPosition);
      this.unacknowledgedCorrectionNumber = frame.correctionNumber;
      this.path.applyCorrection(this.currentPosition, frame);
    }
    if (frame.welcome && this.currentPosition && this.gatewayPosition) {
      this.path.recordMove(this.currentPosition);
      this.edits.setMissingOrigins(this.path.createWaypoint(this.gatewayPosition));
      this.path.startConnection(this.gatewayPosition, this.edits.findNextOrigin()?.index);
    }
    if (frame.welcome ?? frame.correctedPosition)
      this.position = this.currentPosition && copyPosition(this.currentPosition);
  }

  /** The gateway repeats its request, so a failure needs no retry here. */
  private async renewToken(): Promise<void> {
    this.sendIfConnected({ token: await this.options.fetchToken() });
  }

  private applyPlayers({ nearbyPlayers }: ServerFrame): void {
    for (const playerId of nearbyPlayers?.removedPlayerIds ?? []) this.nearbyPlayers.delete(playerId);
    for (const player of nearbyPlayers?.movedPlayers ?? []) {
      player.appearance ??= this.nearbyPlayers.get(player.playerId)?.appearance;
      this.nearbyPlayers.set(player.playerId, player);
    }
  }

  private applyWelcome(welcome: Welcome): void {
    this.pacer = new RequestPacer(welcome);
    this.gateways.recordLogin();
    this.queries.startConnection();
    this.passedIndex = -1;
    this.destinationIndex = -1;
    this.nearbyPlayers.clear();
    this.isPoseSent = false;
    this.areEntityContainersSent = this.containerEntityIds.size === 0;
    this.unsentCloses = [];
    this.view.setWorldSide(welcome.worldSideChunks);
    this.currentPosition &&= this.view.clampPosition(this.currentPosition);
    this.edits.mapOrigins((origin) => this.view.clampPosition(origin));
    this.state = "connected";
    this.playerId = welcome.playerId;
    this.backoffMillis = MIN_BACKOFF_MILLIS;
    this.edits.startConnection(welcome.lastSequenceNumber, welcome.maxOutstandingEdits);
    this.gatewayPosition = welcome.position && copyPosition(welcome.position);
    this.sentMoveNumber = this.unacknowledgedCorrectionNumber = 0n;
    this.canChangeRadius = welcome.features.includes(Feature.VIEW_RADIUS);
    this.speedLimit = welcome.speedLimit && new SpeedLimit(welcome.speedLimit);
    this.unsentOpens = this.view
      .listContainers()
      .flatMap(({ position, closeReason }) => (closeReason ? [] : [position]));
    this.currentPosition ??= this.gatewayPosition;
  }

  private applyDisconnect(disconnect: Disconnect): void {
    if (disconnect.redirectAddress && !this.wasLoginRedirected) {
      this.wasLoginRedirected = true;
      this.closeConnections();
      this.startLogin(disconnect.redirectAddress);
    } else if (disconnect.code === Disconnect_Code.UNAVAILABLE) this.scheduleReconnect(disconnect.retryAfterMillis);
    else if (disconnect.isTokenExpired && this.playerId !== undefined) this.scheduleReconnect();
    else {
      this.closeCause = disconnect;
      this.close(`${Disconnect_Code[disconnect.code]}: ${disconnect.message}`);
    }
  }

  private recoverFromLoss(): void {
    if (this.queuePosition !== undefined) this.gateways.keepGateway();
    this.scheduleReconnect();
  }

  private scheduleReconnect(minDelayMillis = 0, address?: string): void {
    if (this.state === "closed") return;
    const delayMillis =
      minDelayMillis +
      Math.min((this.queuePosition ?? 0) * RECONNECT_DELAY_MILLIS_PER_POSITION, MAX_QUEUE_RECONNECT_DELAY_MILLIS) +
      Math.random() * this.backoffMillis;
    this.closeConnections();
    this.state = "connecting";
    this.nearbyPlayers.clear();
    clearTimeout(this.reconnectTimer);
    this.reconnectTimer = setTimeout(() => this.startLogin(address), delayMillis);
    this.backoffMillis = Math.min(2 * this.backoffMillis, MAX_BACKOFF_MILLIS);
    invokeCallback(this.options.onChange);
  }

  private runTick(): void {
    const isLoggingIn = this.state !== "connected" && !this.isHandshaking && !this.queuePosition;
    const factor = isLoggingIn && this.hasLoginTimedOut ? 2 : 1;
    const maxOpenTicks = this.queuePosition ? MAX_SILENT_QUEUE_TICKS : factor * MAX_SILENT_TICKS;
    const maxSilentTicks = this.isHandshaking ? MAX_HANDSHAKE_TICKS : maxOpenTicks;
    if (this.connection && ++this.silentTickCount > maxSilentTicks) {
      this.maxFrameBytes = SLOW_LINK_FRAME_BYTES;
      this.hasLoginTimedOut ||= isLoggingIn;
      this.recoverFromLoss();
    }
    this.updateProbe();
    if (this.pacer.canPing()) this.sendIfConnected({ ping: true });
    if (this.needsResend) {
      this.needsResend = false;
      this.edits.markAllUnsent();
    }
    this.sendRequests();
  }

  /** A stalled link and a dead gateway are equally silent, so the client leaves early only if another gateway answers. */
  private updateProbe(): void {
    this.probe?.close();
    const needsProbe = () =>
      this.state === "connected" && this.edits.expectsPromptReply && this.silentTickCount > MAX_BUSY_SILENT_TICKS;
    const address = needsProbe() ? this.gateways.findOtherAddress(this.connection?.address) : undefined;
    const onOpen = () => {
      if (!needsProbe()) return;
      this.maxFrameBytes = SLOW_LINK_FRAME_BYTES;
      this.scheduleReconnect(0, address);
    };
    this.probe = address
      ? this.options.connectTo?.(address, { onOpen, onFrame: () => undefined, onClose: () => undefined })
      : undefined;
  }

  /** Sends edits, moves and opens in the order in which they were made, as far as the limits allow. */
  private sendRequests(): void {
    if (this.state !== "connected") return;
    if (this.pacer.canSend()) this.sendAllowedRequests();
    if (this.pacer.needsPing()) this.sendIfConnected({ ping: true });
    clearTimeout(this.pacingTimer);
    if (!this.pacer.canSendEdit()) this.pacingTimer = setTimeout(() => this.sendRequests(), PACING_INTERVAL_MILLIS);
  }

  private sendAllowedRequests(): void {
    if (this.unacknowledgedCorrectionNumber) this.sendFrame({ correctionNumber: this.unacknowledgedCorrectionNumber });
    this.unacknowledgedCorrectionNumber = 0n;
    this.sendQueries();
    if (this.pose && !this.isPoseSent) this.sendFrame({ pose: this.pose });
    this.isPoseSent = true;
    if (!this.areEntityContainersSent)
      this.sendFrame({ entityContainers: { entityIds: [...this.containerEntityIds] } });
    this.areEntityContainersSent = true;
    while (this.unsentCloses.length > 0) {
      // No open may overtake a close.
      if (!this.pacer.canSend()) return;
      this.sendFrame({ closeContainers: this.unsentCloses.splice(0, MAX_CONTAINERS_PER_FRAME) });
    }
    if (this.state === "connected" && this.sentRadiusChunks !== this.viewRadiusChunks) {
      this.sentRadiusChunks = this.viewRadiusChunks;
      if (this.canChangeRadius) this.sendFrame({ viewRadiusChunks: this.viewRadiusChunks });
      else this.scheduleReconnect();
    }
    while (this.state === "connected" && this.gatewayPosition && this.currentPosition && this.pacer.canSend()) {
      const start: Position = this.gatewayPosition;
      // One frame per edit, so that a resend cannot exceed the frame size limit.
      while (!this.needsResend && this.pacer.canSendEdit()) {
        const edit = this.edits.takeSendableEdit((origin) => this.path.needsMove(start, origin));
        if (!edit) break;
        this.sendFrame({ edits: [edit] });
      }
      while (this.unsentOpens.length > 0 && isSamePosition(start, this.currentPosition) && this.pacer.canSend()) {
        this.sendFrame({ openContainers: this.unsentOpens.splice(0, MAX_CONTAINERS_PER_FRAME) });
      }
      const origin = this.edits.findNextOrigin();
      const destination = origin ?? this.path.createWaypoint(this.currentPosition);
      let step = start;
      if (this.path.needsMove(start, destination)) {
        const target = this.path.selectNextWaypoint(start, destination);
        step = this.speedLimit?.takeStep(start, target.position, this.path.hasMovementCheck) ?? target.position;
        if (isSamePosition(step, target.position)) this.path.reachedIndex = target.index;
      }
      const move = isSamePosition(start, step) ? undefined : step;
      const hasNewNumber =
        !origin && isSamePosition(step, this.currentPosition) && this.moveNumber > this.sentMoveNumber;
      if (!move && !hasNewNumber) return;
      if (hasNewNumber) this.sentMoveNumber = this.moveNumber;
      this.gatewayPosition = step;
      this.sendFrame({ move, moveNumber: hasNewNumber ? this.moveNumber : undefined });
      if (move) this.destinationIndex = destination.index;
      if (isSamePosition(step, destination.position)) this.passedIndex = destination.index;
      this.sendQueries();
    }
  }

  private sendQueries(): void {
    const { gatewayPosition, currentPosition } = this;
    const queries = this.queries.takeSendableQueries(
      (origin) =>
        origin.index <= this.passedIndex ||
        !gatewayPosition ||
        !currentPosition ||
        isSamePosition(gatewayPosition, origin.position) ||
        isSamePosition(gatewayPosition, currentPosition) ||
        (origin.index <= this.destinationIndex &&
          computeDistance(gatewayPosition, currentPosition) <= computeDistance(origin.position, currentPosition)),
    );
    for (const query of queries) this.sendFrame({ queries: [query] });
  }

  private sendIfConnected(frame: MessageInitShape<typeof ClientFrameSchema>): void {
    if (this.state === "connected") this.sendFrame(frame);
  }

  private sendFrame(frame: MessageInitShape<typeof ClientFrameSchema>): void {
    const message = create(ClientFrameSchema, frame);
    const bytes = toBinary(ClientFrameSchema, message);
    this.pacer.recordFrame(message, bytes.length);
    this.connection?.send(bytes);
  }
}

function validateRadius(radiusChunks: number): void {
  if (!Number.isInteger(radiusChunks) || radiusChunks < 0 || radiusChunks >= 2 ** 32) {
    throw new RangeError(`radiusChunks must be an unsigned 32-bit integer: radiusChunks=${radiusChunks}`);
  }
}

/** What the application's callback throws must not interrupt the client. */
function invokeCallback(callback?: () => void): void {
  try {
    callback?.();
  } catch (error) {
    console.error("a callback of PlayerClient failed", error);
  }
}
