const REQUEST_TIMEOUT_MS = 15000;

/** Requests one path of the admin API repeatedly, and keeps the last response. */
export class Poller {
  /** The last successful response and the Date of its arrival. Both are undefined before the first. */
  value;
  updateDate;
  /** Set while the last request has failed. Its status is that of the HTTP response, or 0 if there was none. */
  failure;
  #requestTime = null;
  #overdueMs;

  /** @param {number} overdueMs The duration of a request after which value counts as outdated. */
  constructor(overdueMs) {
    this.#overdueMs = overdueMs;
  }

  /** This does not use the age of value, because a browser delays the timers of a hidden tab. */
  get isOverdue() {
    return this.#requestTime !== null && performance.now() - this.#requestTime > this.#overdueMs;
  }

  get isCurrent() {
    return this.value !== undefined && !this.failure && !this.isOverdue;
  }

  /** Calls onResult after each request. It never returns. */
  async run(path, intervalMs, onResult) {
    for (;;) {
      this.#requestTime = performance.now();
      try {
        // The page's own URL may hold credentials, which fetch refuses.
        const response = await fetch(location.origin + location.pathname + path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
        if (response.ok) [this.value, this.updateDate, this.failure] = [await response.json(), new Date(), undefined];
        else this.failure = { status: response.status, message: (await response.text()).trim() };
      } catch {
        this.failure = { status: 0 };
      }
      this.#requestTime = null;
      onResult();
      await new Promise((resolve) => setTimeout(resolve, intervalMs));
    }
  }
}
