# From the repository's root: docker build -f deploy/Dockerfile -t tyto .
# A container's /dev/shm is emptied at each start, but the journal's marker must outlive the process:
#   docker run --mount type=bind,source=/dev/shm,target=/dev/shm ... tyto
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /tyto ./cmd/tyto

FROM scratch
COPY --from=build /tyto /tyto
USER 65532:65532
# S3, RPC between nodes, admin.
EXPOSE 9000 9300 9601
ENTRYPOINT ["/tyto"]
CMD ["server"]
