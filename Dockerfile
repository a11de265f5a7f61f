# The binary that `make dist` built, and nothing else of ours. This image has never been built: see docs/deployment.md.
FROM debian:bookworm-slim
ADD dist/sharedview-*.tar.gz /opt/
# The certificates are for `sslrootcert=system` and the like, and curl is for the health check. ICU and the locale
# order text as the postgres:*-bookworm images do.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates curl libicu72 locales \
    && localedef -i en_US -f UTF-8 en_US.UTF-8 \
    && rm -rf /var/lib/apt/lists/* \
    && ln -s /opt/sharedview-*/sharedview /usr/local/bin/ \
    && install -d -o 10001 /var/lib/sharedview
USER 10001
ENV SHAREDVIEW_LISTEN=0.0.0.0:3000 SHAREDVIEW_DATA_DIR=/var/lib/sharedview SHAREDVIEW_LOG_FORMAT=json
VOLUME /var/lib/sharedview
EXPOSE 3000
HEALTHCHECK --interval=5s --start-period=30s CMD ["curl", "--fail", "--silent", "http://127.0.0.1:3000/v1/health"]
ENTRYPOINT ["sharedview"]
CMD ["serve"]
