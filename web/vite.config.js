// "npm run dev" serves the sources, and takes its data from this node.
const node = process.env.TIDEMARK_URL ?? "http://127.0.0.1:9400";

export default {
  server: { proxy: { "/api": node, "/admin": node, "/prometheus": node, "/alertmanager": node } },
  build: {
    outDir: "../internal/api/ui/static/built",
    emptyOutDir: true,
    // The content security policy allows no data: addresses.
    assetsInlineLimit: 0,
    chunkSizeWarningLimit: 800,
    license: { fileName: "assets/licenses.txt" },
  },
};
